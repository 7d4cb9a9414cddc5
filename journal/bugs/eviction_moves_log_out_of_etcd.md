# An eviction made the log leave etcd for good

**How it showed.** Beside a wandering slow link, 9 of 26 runs warned that "this job now relies on" the folder, though no machine had failed. In several the slow machine itself took over the log.

**Cause.** An eviction is recorded as a failover, so [its repair waited](spare_ends_repair_before_log_moves.md) until a member of etcd had heard from all others. If one ran on the slow machine,
that word was late. A log that holds up fences moves at once, and never moves back.

**Fix.** The gate does not count evictions. The node has asked for one, so it lived then. If it dies during the repair, that is as if the repair had ended just before, and its other shards fail over through the gate.
A shard that still awaits the word of an earlier failover goes on waiting.

**Test.** `launcher.RepairGate.AwaitsAWordAfterAFailoverButNotAfterAnEviction`. On the rig the log stayed in etcd in five runs of five, which alone would prove little.

**Cost.** None. Nor did the rate gain: 4,170 to 4,420 operations/s, against 4,330 to 4,770.
