# Python's `locked()` and Fortran's locks and pools waited without limit or message

**How it showed.** The rest of K34. Behind a rank that kept its mutex, `locked()` and a `ferry_lock` without `stat` waited for ever, in silence.
So did the unlocking in `locked()`, and Fortran's pools without `stat`, for a node that was never expelled.

**Cause.** Each repeated its call after every timeout.

**Fix.** They say whom they wait for at each timeout, and give up after `FERRY_GIVE_UP`, as [Python's arrays](python_never_times_out.md) do.
Python raises `GaveUp`, and Fortran stops (`patience.f90`). A lock that has timed out [takes nothing later](lock_taken_after_timeout.md).

**Test.** `test_a_lock_says_that_it_waits_and_gives_up_in_the_end`, in `Bindings.PythonSilence`; `Bindings.FortranGivesUp`. Fortran's pools
share that code, and have no test of their own for it.

**Cost.** A program that waits for a mutex for more than 5 minutes must raise `FERRY_GIVE_UP`. Speed was not measured.

**Attack.** A reviewer who did not write it only read it, and found no wrong answer. After `GaveUp` in an unlock the rank may still hold the
mutex, and after one at a block's end its stores have not been put.
