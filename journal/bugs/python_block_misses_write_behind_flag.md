# A Python block missed a write that only a flag had ordered

**How it showed.** Part of [python_block_misses_a_store](python_block_misses_a_store.md). Rank 1 assigned 5 to an element of rank 0's
tile, fenced, and raised a flag. Rank 0 saw the flag and stored 0, which its copy still had. The element stayed 5.

**Cause.** A block caught up only at collectives and locks.

**Fix.** It also does after every atomic, and every read of up to 4 KiB, whether by a get, an index or another block. For a part on
the rank's own node that is mostly free: the stripes' versions show that nobody has written since the last time.

A longer read is taken for data. Otherwise a loop over the tiles of a failed rank would fetch all of them once for each.
That, and an order of which ferry sees nothing, [are still open](python_block_misses_write_behind_message.md).

**Test.** `test_a_block_sees_what_was_written_before_a_flag`, in `Bindings.Python`; `AnOwnCopyCatchesUpAndKeepsItsStores`, in `behaviour`.

**Cost.** Each such read inside a block fetches all of the block again, if its part is on another node or its stripes have been written.
So many small reads in a large remote block are slow, and they wait while that block's node is silent.
In one run on a crowded machine, with a block of 8 MiB, reading an element took 0.3 ms outside it, 0.4 ms inside a local one, and 27 ms
inside a remote one.

**Attack.** A reviewer who did not write it broke it twice, and mended both: catching up
[overwrote another thread's stores](catching_up_overwrites_a_store.md), and [missed stores made in place](block_misses_store_in_place.md).
It held when the node of a local block, and that of a remote one, was paused for 3 s and replaced, amid flags, puts, sums and stores of the
old value. No old value went back over a fenced write. A crash was not tried.
