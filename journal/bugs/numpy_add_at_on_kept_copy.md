# `np.add.at` on a kept `np.asarray(a)` was reported late

**How it showed.** The rest of K24. While that copy was kept, reads gave the old value and nothing was raised.

**Cause.** NumPy 1.24 ignores the read-only flag there, and the copy's checksum was taken only when its last view went.

**Fix.** [`np.ufunc.at` itself refuses it](numpy_add_at_on_a_read.md), before it stores.

**Test.** `test_a_ufunc_cannot_store_into_a_plain_view_of_what_was_read`, in `Bindings.PythonValues`.

**Cost.** None beyond that page's.

**Attack.** A reviewer who did not write it ran other libraries with and without `import ferry`.
[The changed method broke some](ufunc_at_breaks_other_libraries.md), which is mended.
