# Importing ferry broke `np.add.at` for other libraries

**How it showed.** After `import ferry`, Dask could not send `np.add.at` to a worker: cloudpickle raised. What dill made of it needed ferry to
load. Its warnings seemed to come from a line of ferry's, so Python showed only the first of each kind. None of that used ferry's arrays.

**Cause.** [The check for read-only arrays](numpy_add_at_on_a_read.md) put a Python function in place of NumPy's built-in method.

**Fix.** What stands there now has all the attributes of NumPy's method, is pickled as that one, and calls it as if from the caller's line.
Only CPython's NumPy is touched. We compared pickle, cloudpickle, dill, `copy`, `inspect`, Dask, joblib, Numba, SciPy and pandas with and
without ferry, on NumPy 1.24. No other version was at hand. NumPy itself refuses a second interpreter. `type()` still tells the two apart.

**Test.** `test_to_other_code_ufunc_at_is_numpys_own`, in `Bindings.PythonValues`.

**Cost.** Each `ufunc.at` in the process takes a few Python calls more. Speed was not measured.

**Attack.** A reviewer who did not write it called the method unbound, pickled, copied, through `functools.partial`, as a class attribute,
under a tracer, and as the whole body of a thread. All of that held. But the check did not know a read-only array through `memoryview` or
`as_strided`, so the sum went into the copy unnoticed. It now follows those too (`test_a_ufunc_cannot_store_into_a_plain_view_of_what_was_read`).
