# Two moves were begun and withdrawn for ever

**How it showed.** The simulator, with `SIM_DEALS=1` and seed 6078231. A node had room for one of two copies, and a third shard was
unprotected, and too large for it.

**Cause.** The node declined the second copy, and so might regain room. That counted as room for *any* unprotected shard, so the first move
was withdrawn. Then the node offered its room, and both began again.

**Fix.** A move remembers what was too large for its node when it was invited, and gives way only to a shard that is smaller.

**What lost.** Not to let the refusal of an optional copy say that room may come back. A repair could then take the node for full, and go
unprotected.

**Test.** `sim.moves_that_compete`, which is that seed.

**Cost.** None.

A change to the simulator can change what a seed means, and for a while this one seemed to pass without the fix. At `e6bdf8c9` it fails without it, with "no progress", so the seed stays.
To try that, let `Moves::review` pass `kNeverDeclined` for `too_large`.
