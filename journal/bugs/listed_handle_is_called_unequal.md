# Open: NumPy calls an unfinished read in a list unequal to its own data

**How it showed.** `np.array_equal([a.get(wait=False)], [x])` gives `False`, though the array equals `x`.

**Cause.** The handle refuses to become an array, and that function answers `False` to any exception from that.

**Fix.** None yet. [A handle that is passed by itself raises](handle_is_called_unequal.md), since NumPy first asks whether it takes the function. NumPy asks no
element of a list, so no exception can get through. The read could instead become an array by waiting, which would hide a forgotten `wait()`.
That has not been tried.

**Test.** [`open.listed_handle_is_called_unequal`](../../tests/open/listed_handle_is_called_unequal.sh), which is expected to fail.
