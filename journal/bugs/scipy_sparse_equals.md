# A sparse matrix differed from an equal array (K23)

**How it showed.** `sparse == a` was `False`, and `sparse != a` was `True`, for a global array, a remote view or a saved array.

**Cause.** SciPy 1.10 answers so for whatever is no ndarray, and never asks the other operand.

**Fix.** It does call `isinstance`, which asks the operand for its `__class__`. Ours answer `ndarray` to that one caller, SciPy's
`isdense` within `__eq__` or `__ne__`, and their own class to all others. SciPy then compares its dense form with the operand. That
gives the true answer for a view, and raises for a global array.

**Test.** `test_a_sparse_matrix_compares_truly_or_raises`, in `Bindings.PythonValues`.

**Cost.** It rests on the names of SciPy's functions. An `isinstance` that fails on one of our objects costs a Python call. The tests
need `python3-scipy`. Speed was not measured.

**Attack.** A reviewer who did not write it ran eight sparse classes through thirteen operations, with a view, a row, one element and a
global array, against plain NumPy. Each gave NumPy's answer or raised, and only `==` and `!=` differ from before. `isinstance`,
`__class__`, `issparse`, a direct call of `isdense` and `mock`'s `spec` all see the true class. Nothing broke.
