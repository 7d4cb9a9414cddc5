# NumPy called an unfinished read in a list unequal to its own data

**How it showed.** `np.array_equal([a.get(wait=False)], [x])` gave `False`, though the array equalled `x`. So did `x[None] == [handle]`,
with a warning of NumPy's that most programs never show.

**Cause.** The handle refuses to become an array. `array_equal` and `array_equiv` answer `False` to any `Exception` from that, and ask no
element of a list whether it takes the function. Before NumPy 1.25, `==` and `!=` do likewise.

**Fix.** The refusal now gets through (`swallowed.py`). When one of those two functions asks, it is raised as a subclass that leaves `Exception`
out of its bases. For `==` and `!=`, NumPy's warning becomes an error on that one line. A handle that became an array by waiting would have
mended less: a segment has nothing to wait for, and [a read can fail](unreadable_view_is_called_unequal.md).

**Test.** `test_numpy_does_not_call_a_listed_handle_unequal` in `Bindings.PythonValues`.

**Cost.** An error from inside those two functions passes `except Exception`, though not a handler of its own class.
Speed was not measured.

**Attack.** A reviewer who did not write it tried comparisons that had worked before, and the new errors in collectives and pickles. That
found [a refusal of right code](listed_element_is_refused.md) and [an error that left the other ranks
behind](comparison_error_leaves_ranks_behind.md). Both are fixed.
