# An old shadow overwrote a segment that had been reused

**How it showed.** In the simulator, one rank stalled inside a write, while another had an access open on another segment of that shard. The
node's lanes paused, the write finished, and the shard moved away and came home. When the first rank then ended, a fenced sum was missing.

**Cause.** It came with [the reuse of segments beside an open access](open_access_refetches_whole_part.md). The old copy stayed for the access,
and still had the shadow of the finished write. At the rank's end it copied that back, into memory that now belonged to the new copy.

**Fix.** A copy drops its shadows before it parts with its segments. No rank holds a lock then, so all their writes have finished.

**Test.** `StalledRank.ItsShadowIsNotCopiedIntoASegmentThatHasBeenReused`, in `sim.scenarios`.

**Cost.** None.
