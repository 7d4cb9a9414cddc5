# Two moves were begun and withdrawn for ever

**How it showed.** The simulator, with `SIM_DEALS=1` and seed 6078231. A node had room for one of two copies, and a third shard was
unprotected, and too large for it.

**Cause.** The node declined the second copy, and so might regain room. That counted as room for *any* unprotected shard, so the first move
was withdrawn. Then the node offered its room, and both began again.

**Fix.** A move remembers what was too large for its node when it was invited, and gives way only to a shard that is smaller.

**What lost.** Not to let the refusal of an optional copy say that room may come back. A repair could then take the node for full, and go
unprotected.

**Test.** `Room.AMoveDoesNotGiveWayToAShardThatIsTooLargeForItsNode`, in `tests/sim/room_test.cpp`. All its 20 runs fail if `Moves::review` passes
`kNeverDeclined` for `too_large`.

**Cost.** None.

The first test was that seed, which went with the deals. A story that only waits for one move to end passes without the fix: the two shards back off at
different times, and one gets through. So this one demands that the first move is not withdrawn at all.
