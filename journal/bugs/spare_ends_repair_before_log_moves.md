# The fourth machine of four ended a repair before the log was safe

**How it showed.** On the rig, with four machines and syncs of 2.5 s in the folder. A member's machine lost power. A fence on a shard whose new mirror was on the spare returned after 1.3 s.
Then a second member lost power. The two others had all the memory, but no log, and the job never ended.

**Cause.** [A repair waits for the log's move](slow_folder_keeps_log_in_etcd.md) in the launcher of its new mirror, if that has doubts about the members. Only members called each other,
so only they had any.

**A first fix.** The one spare of three members called them as they call each other, and held its repairs as they did. That left a machine without etcd, a spare beside five members, and the time
in which a spare steps in for a member that was killed. That time was far longer than had been thought: only members struck out the dead, so the spare did not begin until the expulsion.

**Options.**

| | Why not |
|---|---|
| Every machine calls the members | Hundreds of machines, five times a second |
| They call only when a repair ends | Every repair of a healthy job waits for that, and for five leases where the members know that the folder is of no use |
| Members announce their doubt in the log | It races the repair after an election |
| Every launcher infers doubt from the failover of a member's machine | It misses a member whose machine holds no copy, and knows nothing of the folder or the spare |
| All members answer each failover in the log, and launchers count them | Repairs wait for the slowest member, and a mere pause moves the log for good |

**Fix.** The third, turned round, so that the race can only cost time. While the log is in the job's own etcd, a repair ends only once some member has *vouched* for the log after that shard's failover
(`launcher/repair_gate.h`). A member does so if more than a majority of the votes have just accepted its calls, or if no safer store can be had. A move of the log opens the gate too.
All machines obey the same rule, and the lone spare's case and the timer of 2 s after a failover have gone. The gate goes by the shard's epoch, since gossip can bring an agent a failover before its launcher has it.

The first three spares call the members, so that one begins to step in 0.4 s after a kill. If none sits after 10 s, the log moves instead.

**What remains.** A folder that refuses the trial, or takes no write for five leases, ends the wait, and fences then return with the log in an etcd that has no slack.
[That was chosen](../recall.md#repairs-wait-for-the-log), and is not promised. A member that is paused counts as one that will be back.

**Test.** `lifetimes.power_cuts.fourth_machine`, `without_etcd`, `spare_steps_in` and `sixth_machine`. The last three hung before the fix, and each passed ten runs of ten with it.

**Cost.** Up to five more events for each batch of failovers, which are appended while the copies are made. Where one of three members is killed and a spare steps in, repairs wait for that.
On the rig at 200 Mbit/s, on a busy host, Halcyon's longest stall was, as the median and the worst of three runs by turns:

| | Before | After |
|---|--:|--:|
| A spare of 8 machines loses power | 1.53 s, 1.58 s | 1.12 s, 1.14 s |
| A member of 4 machines is killed | 1.23 s, 3.09 s | 1.36 s, 2.52 s |

Nothing here explains a gain, so these show only that no cost stands out of the noise.
