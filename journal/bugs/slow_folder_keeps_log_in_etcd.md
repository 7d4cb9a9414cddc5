# A slow folder kept the log in etcd until after the repair

**How it showed.** `lifetimes.power_cuts.after_the_repair` hung when each `fsync` of the launchers was made to take 0.7 s, at a lease of 2 s. The repair was over
before the log had [left etcd](two_members_die_together.md), and the second power cut took its majority.

**Cause.** The log moves only to a folder that has just passed a trial. That was the trial of the job's start, which syncs three times.

**Fix, in part.** This trial now writes and links one file, with one sync. The same runs finish with syncs of 0.7 s and of 1 s. A sync that takes most of a lease
still loses the race. Without any, the log could move to a disk that hangs.

**What remained.** That race. A repair that waited for the trial would leave memory with one copy for longer. A trial made earlier says nothing of
a folder that the failed machine served.

**What was tried.** A trial without the sync. The script's job then went on, though it took 48 s. But with a folder whose syncs never return, the log moved
there, and a single crash stopped the job, which today goes on in etcd. That trades a loss after two crashes for one after the first, and was dropped.

Until a sync returns, a slow folder looks like one that the failed machine served, and the move cannot be taken back. To keep the log in one machine's
memory meanwhile would only choose which second crash is fatal, and would make it fatal even if the first machine had merely paused. That was not built.

**How it ended.** The end of a repair waits while the folder is being tried, for at most five leases from the first doubt (`launcher/repair_gate.h`). That does not leave
memory with one copy for longer, as was feared above: the copy is made at once, and only the event that lets the shard serve again waits. A folder that takes longer
than that cannot be told from one that the failed machine served, and the job must go on then. [The journal](../recall.md#repairs-wait-for-the-log) has what is left.

**Test.** `store.FolderLog.IsTriedAgainWithOneSync`, and `lifetimes.power_cuts.slow_folder`.

**Cost.** None.

**Attack.** A reviewer who did not write it read the shorter trial, and wrote the script. With syncs of three leases the job stopped in every run, and
without the delay it went on.
