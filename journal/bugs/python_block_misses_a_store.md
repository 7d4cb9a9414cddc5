# A Python block missed another rank's write, and then its own store

**How it showed.** Under `local_tiles(write=True)`, rank 1 assigned 5 to an element of rank 0's tile. After a barrier rank 0 stored 0
there, and the element stayed 5. With `tile[0] += 1` it became 1, and not 6. At fb4f3ef, whose blocks were in place, both were right.

**Cause.** A block is a copy from its beginning, and its stores are found by comparing. To store the value that it had left no trace.

**Fix.** Each open block catches up after every collective, and on taking a mutex (`ferry_access_refresh`, `blocks.py`). Every element
that the rank has not changed gets its latest value. That holds for remote parts too, and whatever fails.

Blocks in place were the other option, and lost. They cannot tell the rank's stores from other ranks' writes, so their end puts all of
the range. We paused a node in such a block, let another rank add twice to an element that the block never touched, with fences, and
woke the node. One sum was undone, both with fb4f3ef's `local_tiles` and with today's `ferry_access_begin`. A copy keeps both.

[Flags](python_block_misses_write_behind_flag.md) came later. **Still open:** [an order made outside ferry](python_block_misses_write_behind_message.md).

**Test.** `test_a_block_sees_what_was_written_before_a_collective` and `..._before_a_lock`, in `Bindings.Python`.

**Cost.** A collective or a lock inside a block gets all of the block again, and passes over it. One more function in `for_python.h`. Speed was
not measured.

**Attack.** A reviewer who did not write it called the refresh from C on every path, while another thread stored, and with each allocation
failing in turn. It paused and killed the block's node. The values were right. What broke:
[a collective that was done was refused](python_catching_up_refuses_done_call.md), which is mended. The calls that only Python needs have left `ferry.h`.
