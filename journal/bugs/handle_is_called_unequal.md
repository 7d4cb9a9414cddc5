# NumPy called an unfinished read unequal to its own data

**How it showed.** `np.array_equal(a.get(wait=False), x)` gave `False` though the array equalled `x`. So did a request or a segment,
and `np.array_equiv`. This is [scipy_sparse_equals](scipy_sparse_equals.md) with another caller.

**Cause.** These handles refuse to become arrays, and those two functions answer `False` to any exception from that.

**Fix.** The handles refuse NumPy's functions themselves, as a global array does. One that is inside a list [was mended later](listed_handle_is_called_unequal.md).

**Test.** `test_numpy_does_not_call_a_handle_unequal` in `Bindings.PythonValues`.

**Cost.** None.

**Attack.** A reviewer who did not write it passed six kinds of handle to 15 comparisons and functions, masked arrays and keywords included.
Each gave the right answer or raised, but for the case named above: `np.array_equal([handle], [x])` was still `False`. NumPy asks no element of a
list, and takes any exception for that answer.
