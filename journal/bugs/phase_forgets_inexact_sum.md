# An inexact sum was forgotten when its writer died

**How it showed.** In a phase, a rank took an exact sum out of its range, entered the end, and was killed there. The survivors read a rounded
sum, and no call warned. The same happened outside a phase, with a barrier.

**Cause.** Outside a pool, only the writer knew.

**Fix.** Each accumulate names its writer, and its era, which counts the job's collectives. Both copies of a shard remember the latest era in
which a writer's sum left its range, and a repair passes it on. When a round reports new failures, each survivor asks the shards about those ranks, and the eras that no collective has
covered yet (`lib/collectives/untold_sums.h`). That takes no further round, and an old warning does not come again.

**Test.** `InexactSums.OfAFailedRankInAPhaseAreReported`, `AnInexactSum.OfAFailedRankIsReportedOnce` and `OutlastsItsWriterAndBothItsHolders`.

**Cost.** For each failure, one small get from every survivor to every shard, if there is an exact segment that is neither sealed nor in a pool.
That was not measured on a large job. Writers share 32 entries, so in a larger job a warning that a survivor's own fence has taken may be given to all once more.

**Attack.** A reviewer who did not write it killed the writer after a burst of terms that could merge, after a barrier, in a phase
on unmirrored memory and inside the end of a phase, with one and two ranks on a node. Every survivor was warned each time. Groups
were only read, and moves were not tried.
