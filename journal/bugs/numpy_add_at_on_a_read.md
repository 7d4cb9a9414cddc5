# `np.add.at(np.asarray(a[...]), ...)` raised nothing

**How it showed.** The rest of K24. It changed only the copy, and nothing was raised, even at the job's end.

**Cause.** `np.asarray` makes a plain view without asking, and `ufunc.at` in NumPy 1.24 ignores that it is read-only.

**Fix.** No array has a hook for that, so the check goes into `np.ufunc.at` itself (`ufunc_at.py`). It refuses a read-only view of memory
that ferry has handed out, and passes every other array on. A NumPy that heeds the flag is not touched.

A program that took `np.add.at` into a variable before it imported ferry has the old method. On `np.asarray(a)` it still gets
[the late error](numpy_add_at.md), and on `np.asarray(a[...])` none.

**Test.** `test_a_ufunc_cannot_store_into_a_plain_view_of_what_was_read`, in `Bindings.PythonValues`.

**Cost.** Importing ferry changes an attribute of one of NumPy's types. Each `ufunc.at` in the process makes a Python call more, and each
read notes a weak reference. Speed was not measured.

**Attack.** A reviewer who did not write it ran other libraries with and without `import ferry`.
[The changed method broke some](ufunc_at_breaks_other_libraries.md), which is mended.
