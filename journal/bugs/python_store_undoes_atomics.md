# Two ranks drew the same ticket under a Python block

**How it showed.** Under `access(write=True)` a rank stored 100 into a counter, and then took turns with another rank at `fetch_add`.
Both got 101. It came when [Python's accesses all became copies](python_tile_after_block.md).

**Cause.** A store is sent ahead of the rank's own atomic. The element still counted as stored after that. So its value in the copy was
sent again before each later atomic, and at the block's end, and undid the other rank's.

**Fix.** An element that has been sent ahead of an atomic counts as stored only once it changes again. That needs the atomic to be of
the same size as the block's elements.

**Test.** `test_a_store_goes_ahead_of_atomics_only_once`, in `Bindings.Python`.

**Cost.** None.

**Attack.** A reviewer who did not write it let two ranks draw tickets under nested blocks, and after sums and compare-swaps, with both sizes of
integer, mirrored and not. Those were right. But [a store that the rank had replaced by a put](python_store_outlives_own_put.md) was
sent all the same, and so was one whose first sending timed out. Both are mended.
