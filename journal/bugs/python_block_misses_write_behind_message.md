# A Python block missed a write that was ordered outside ferry

**How it ended.** [A block owns its bytes](../python-blocks.md), so this program gets `Conflict`, and the 5 stays. That is the option that this page
turned down as "raising wherever another rank has written". The test is `test_a_store_of_the_old_value_after_a_message_raises`, in
`Bindings.PythonBlocks`. The rest of the page is from before, and the code that it names is gone.

**How it showed.** What stayed of [python_block_misses_write_behind_flag](python_block_misses_write_behind_flag.md). Rank 1 assigned 5 to an
element of rank 0's tile, fenced, and said so by a file or a message of MPI's. Rank 0 stored 0, which its copy still had. The element
stayed 5. With `tile[0] += 1` it became 1, and not 6.

**Cause.** Rank 0 made no call in which its block could catch up. At the block's end its memory was, byte for byte, that of a rank which
has stored nothing. For that rank 5 is the right answer.

**Fix,** of most of it. The use of the array is now that call. A block that writes is a subclass of ndarray, and so are its views
(`block_array.py`). Each subscript, ufunc, method and function of NumPy's first gets the elements that it may touch
(`ferry_access_refresh_part`). That holds for remote parts too, and after a failover. A view that outlasts its block now refuses stores, which
used to vanish.

**Still open:** a store through `np.asarray(tile)`, a buffer or a pointer, as by compiled code, with no other use of the tile since the
message. These have no hook. Other ways were thought through, and not built:

- **A block in place** [loses fenced sums in a pause](python_block_misses_a_store.md), with no element that two ranks write. It is what C
  has, and is right there only because `ferry.h` bars other ranks from those bytes. Of the two it is the greater harm. Whether it strikes
  is up to a fault, and no call avoids it. What is left here needs two writers of one element, and any call or use between them mends it.
- **A block in place that puts back only what differs from its beginning** fails this very case. The element goes from 0 to 5 to 0, so the
  mirror keeps the 5. It also takes other ranks' writes for its own stores, and after a pause puts them over later ones.
- **Protecting the copy's pages** shows which page was stored to, but not which element, and only the first time.
- **A thread that keeps catching up** may be slower than the message, and would make the loss a matter of chance.
- **Writers that update the copy themselves** would be exact while the block's node serves it. After a failover they could not reach it.
- **Raising wherever another rank has written** would be safe, but would refuse every program that adds to a tile while its holder works on it.
- **Pages that the kernel copies at the first store** show others' writes only until then, and nothing says when that was.

One more was built, and dropped: **catching up before every line of Python,** from a trace function. The script then passed. A compiled
routine that waited for the message and stored in one call still lost its store, and that is how a routine with MPI inside behaves. Each
line took about 4 µs more, or 1 ms under an unmirrored tile of 8 MB, and the hook is the one that debuggers need.

No copy can be right in all cases. Between the message and the store no code of ferry's runs on that rank, and afterwards its memory is that of
a rank which has stored nothing. So either the writer's fence must reach the copy, or the block must be in place, with an agent that can tell the
rank's stores from what it has applied itself. Both need a new protocol.

[Blocks that only read, and blocks that are passed to ferry,](python_read_block_misses_write_behind_message.md) were mended later.

**Test.** `test_a_block_sees_what_was_written_before_a_message`, `test_a_view_of_a_block_refuses_stores_after_it_but_a_copy_does_not` and
`test_a_store_waits_until_it_has_caught_up`, in `python_test.py`. The rest is
the open bug's script, which was expected to fail.

**Cost.** Each use is a get of the bytes that it spans, or of the whole view for a method or a list of indices. That is skipped for a mirrored part
on the rank's node which nobody has written. `tile[1, 2] += 1` took 22 µs there on a crowded machine, so loops over single elements are about a hundred
times slower. While the part is silent a use waits. One more function in `for_python.h`. Code that demands exactly an ndarray refuses a tile with a
`TypeError`, and must be given `np.asarray(tile)`. `Generator.permuted` did so, and [is mended](python_block_is_refused_by_permuted.md).

**Attack.** A reviewer who did not write it ran about 160 uses of NumPy and SciPy on a block and on an ndarray, alone and after a write behind a
message, and used a block in a forked child. That found [wrong methods](python_block_methods_differ.md), and reading found
[a refusal in the middle of a statement](python_block_refuses_half_a_statement.md). Alone, only `permuted` and the identity of `np.divmod`'s
outputs differed then. After the message, what is open here also shows wherever a plain view is made or compiled code is reached without a hook: in
`np.array(tile)`, `other[...] = tile`, `other.dot(b, out=tile)`, `np.nditer`, `np.asmatrix`, `RandomState.shuffle` and much of SciPy. Reads that go
that way get the old values.
