# Open: a slow folder keeps the log in etcd until after the repair

**How it showed.** `lifetimes.power_cuts.after_the_repair` hung when each `fsync` of the launchers was made to take 0.7 s, at a lease of 2 s. The repair was over
before the log had [left etcd](two_members_die_together.md), and the second power cut took its majority.

**Cause.** The log moves only to a folder that has just passed a trial. That was the trial of the job's start, which syncs three times.

**Fix, in part.** This trial now writes and links one file, with one sync. The same runs finish with syncs of 0.7 s and of 1 s. A sync that takes most of a lease
still loses the race. Without any, the log could move to a disk that hangs.

**What remains.** That race. A repair that waited for the trial would leave memory with one copy for longer. A trial made earlier says nothing of
a folder that the failed machine served. Not tried: moving the log to one machine's memory while the trial lasts.

**Test.** `store.FolderLog.IsTriedAgainWithOneSync` for the fix. [`open.slow_folder_keeps_log_in_etcd`](../../tests/open/slow_folder_keeps_log_in_etcd.sh),
which is expected to fail, for what remains.

**Cost.** None.

**Attack.** A reviewer who did not write it read the shorter trial, and wrote the script. With syncs of three leases the job stopped in every run, and
without the delay it went on.
