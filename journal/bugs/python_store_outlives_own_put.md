# A Python block's store was sent though the rank's put had replaced it

**How it showed.** Under `access(write=True)` a rank stored 99 into a counter, and then assigned 100 to it through the segment. It took turns
with another rank at `fetch_add`. Both drew 100, and one addition was lost.

**Cause.** The element still counted as stored after the put. So the copy's value was sent ahead of the rank's next atomic, and undid the
other rank's.

**Fix.** An element stops counting as stored once any accepted put of the rank has covered it whole. That is a put, a fill, the end of an
inner block, or the put ahead of an atomic, even one that timed out. The special case for atomics is gone.

**Test.** `test_a_store_that_the_rank_has_replaced_is_not_sent`, in `Bindings.Python`.

**Cost.** The end of an inner block needs room for one more copy of its range. Speed was not measured.

**Attack.** A reviewer who did not write it read it, and reran the author's random series against a model after changing when blocks
catch up. Nothing broke.
