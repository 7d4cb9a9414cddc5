# Some methods of a Python block did nothing, or gave old values

**How it showed.** `tile.resize(2, 6)` left the shape as it was, so later stores went to other elements than in an ndarray. After a write that
was ordered outside ferry, `tile.T.ravel()`, `tile[:, :2].reshape(-1)`, `tile[0].dot(tile[2])` and `np.block` of views used the old values.
A store into `tile.astype(float, copy=False)` after the block vanished.

**Cause.** In the [block that catches up on each use](python_block_misses_write_behind_message.md), each method was that of a plain view, which
had caught up when the method was looked up. Its arguments had not. `ravel` and `reshape` were taken to give views, though they may copy.

**Fix.** A method catches up when it is called, and so do its arguments, in lists of any depth. If it gives a view, that is a block's array too.
`resize` is NumPy's own.

**Test.** `test_a_block_sees_what_was_written_before_a_message` and `test_a_view_of_a_block_refuses_stores_after_it_but_a_copy_does_not`, in
`Bindings.Python`.

**Cost.** `ravel` and `reshape` now get the elements again. Not measured.

**Attack.** A reviewer who did not write it only read it, for methods that return the array itself, a view, a copy or their `out`. Nothing came of it.
