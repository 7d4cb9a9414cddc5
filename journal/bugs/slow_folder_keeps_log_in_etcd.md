# A slow folder kept the log in etcd until after the repair

**How it showed.** `lifetimes.power_cuts.after_the_repair` hung when each `fsync` of the launchers was made to take 0.7 s, at a lease of 2 s. The repair was over
before the log had [left etcd](two_members_die_together.md), and the second power cut took its majority.

**Cause.** The log moves only to a folder that has just passed a trial. That was the trial of the job's start, which syncs three times.

**Fix, in part.** This trial now writes and links one file, with one sync. The same runs finish with syncs of 0.7 s and of 1 s. A sync that takes most of a lease
still loses the race. Without any, the log could move to a disk that hangs.

**Test.** `store.FolderLog.IsTriedAgainWithOneSync`.

**Cost.** None.
