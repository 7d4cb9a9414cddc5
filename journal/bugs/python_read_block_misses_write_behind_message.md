# A Python block gave old values after a write that was ordered outside ferry

**How it showed.** Rank 1 assigned 5 to an element of rank 0's tile, fenced, and said so by a message that ferry never saw. In a block that only
reads, `tile[1]` and `tile.max()` still gave 0. At fb4f3ef a local tile was in place, and gave 5. A block that writes gave the old values to ferry's
own calls, as in `b[...] = tile` or `ferry.allreduce(tile)`. And a flag that was read from one block did not make the others catch up.

**Cause.** [The earlier fix](python_block_misses_write_behind_message.md) gave its hook only to blocks that write, and the package itself went
around it with `np.asarray`.

**Fix.** Every block has the hook. Puts, sums, lists of indices, reductions and saves call it first. A use of a block of up to 4 KiB counts as
reading a flag. What reaches a block as a plain array or a pointer is still open, on that page.

**Test.** `test_a_read_of_a_block_sees_what_was_written_before_a_message` and `test_a_block_sees_what_was_written_before_a_flag_in_another_block`,
in `Bindings.Python`.

**Cost.** Each use of a block that reads is now a get of what it spans, and waits out a silent node. On a crowded machine `x[i]` took 14 to 42 µs.
The sum of 8 MB took 1 ms on the rank's node, 3 ms there if unmirrored, and 10 ms from another node. `np.asarray(x)` is as quick as before.

**Attack.** A reviewer who did not write it ran 197 uses of NumPy and SciPy on a block that reads, and again after its end. All agreed with
a plain array. The cost is higher for some, though. `x.item(i)`, `x.reshape(...)` and `x[[i, j]]` each fetch the whole block, and each use
of a block of up to 4 KiB fetches all others. With 8 MB that took 1 ms in unmirrored memory and 8 ms from another node, where it had been 1
µs. The guide now says so.
