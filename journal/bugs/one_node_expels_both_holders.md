# One node expelled both holders of a shard

**How it showed.** A node that was cut from two others expelled both, and fenced data was lost.

**Cause.** The only copy of an orphaned shard did not count as one. And any last copy was spared for only twice `FERRY_EXPEL`.

**Fix.** The view refuses an expulsion that would lose a shard. A node watches the other holders of a silent node's shards, and
expels none of them if all are silent. It asks for them in the log, and they stay for as long as they answer there. Nothing tells
holders that answer nowhere from ones that have lost power, and the job must not wait for those for ever. So they are taken for
crashed after ten times `FERRY_EXPEL`.

**Test.** The simulator's `Expelling.ANodeThatMissesBothHoldersGoesItself`, `TwoHalvesThatReachTheStoreWaitForEachOther` and
`BothHoldersOutlastALongPause`, and `Expulsion.IsVoidIfItsSubjectHasTheCopyOfAnOrphanedShard`.

**Cost.** If both holders lose power, their ranks are reported after five minutes by default, where it was one. Two halves of a
job that each have a last copy wait until the cut heals. A node that misses several machines waits two more leases.

**Attack.** A reviewer who did not write it ran the case again, and broke the rule twice: by [a short
`FERRY_EXPEL`](survivor_expelled_before_crash_is_noticed.md), and by [a long pause](long_pause_of_last_holder_loses_data.md). Both
are mended. Last holders that are cut off from everybody for ten times `FERRY_EXPEL` are still given up.
