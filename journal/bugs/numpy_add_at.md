# `np.add.at(np.asarray(a), ...)` changed nothing, and raised nothing (K24)

**How it showed.** On an ndarray that adds. On a global array or a remote view it changed only the fetched copy.

**Cause.** `np.asarray` must give a plain ndarray, which has no hook, and `ufunc.at` in NumPy 1.24 ignores that it is read-only.

**Fix.** The store cannot be refused as it happens: pages that the kernel protects would make it a crash. But it can be noticed. Where
NumPy has this fault, the copy's checksum is taken when it is made and when its last view goes. If they differ, the rank's next transfer
raises `ValueError`. Copies that are still referred to are checked when the job ends (`lost_stores.py`).

So the error comes late for a copy that is kept, and reads until then give the array without the store. To check at every read would
cost a pass over every copy. `np.asarray(a[index])`, a plain view of what is said to be a copy, is not watched.

**Test.** `test_a_store_that_ignores_the_read_only_flag_is_reported`, in `Bindings.PythonValues`;
`test_a_store_into_a_kept_copy_is_reported_at_the_end`, in `Bindings.PythonCommunicator`.

**Cost.** Two passes of CRC-32 for each `np.asarray` of an array or a view. `get()` has none. Not measured.

**Attack.** A reviewer who did not write it ran SciPy's solvers and copies of unusual types, and made two harmless programs raise in a later,
unrelated call. `scipy.linalg.solve(m, a, overwrite_b=True)` uses the copy for scratch, so a copy that SciPy asks for is no longer
watched (`test_scipy_may_use_its_copy_for_scratch`). A copy could be made writeable with `setflags`, which is now refused on the spot
(`test_a_watched_copy_cannot_be_made_writeable`). Compiled code that is called directly and ignores the flag still gets the late error.
`np.add.at(np.asarray(a[...]), ...)` was still silent. Now [all these are refused at once](numpy_add_at_on_a_read.md), and the checksum is
left for a method that was taken before ferry was imported.

A second reviewer read those two changes, compared watched copies with `get()` for each type, and found nothing more.
