# An old shadow overwrote a segment that had been reused

**How it showed.** In the simulator, one rank stalled inside a write, while another had an access open on another segment of that shard. The
node's lanes paused, the write finished, and the shard moved away and came home. When the first rank then ended, a fenced sum was missing.

**Cause.** It came with [the reuse of segments beside an open access](open_access_refetches_whole_part.md). The old copy stayed for the access,
and still had the shadow of the finished write. At the rank's end it copied that back, into memory that now belonged to the new copy.

**Fix.** A copy drops its shadows before it parts with its segments. No rank holds a lock then, so all their writes have finished.

**Test.** `StalledRank.ItsShadowIsNotCopiedIntoASegmentThatHasBeenReused`, in `sim.scenarios`.

**Cost.** None.

**Attack.** A reviewer who did not write it read what else of an old copy could reach a reused segment, and found nothing. An access publishes its
range before it looks at the gate, so its segment stays. A write that has begun holds its lock until after its last store, and then nothing is
reused. Loans are recalled before a copy is given up. Apart from the shadows, the same memory went back to the heap before there was any reuse.
The reviewer also ran 108 variants of the test in the simulator, 20 times each. The rank stalled at each step of an accumulate or an atomic, and woke
before the move, after it, or only after the return. Then each of the two ranks went on or was killed. All passed, and 12 failed without the fix.
