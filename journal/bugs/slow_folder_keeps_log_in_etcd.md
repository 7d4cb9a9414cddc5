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

**Later: the test misses its minute now and then.** It failed once in CI, and in 1 of 24 runs side by side. We logged each sync with the kinds of its events. A batch takes two syncs, of the file and of its name,
and its writer hears nothing meanwhile. If two launchers write at once, the loser syncs again. A failover, a new mirror and the repair's end follow from each other, so each costs 13 to 19 s, and an unlucky order needs five batches.

In `dde0ebd5` the events from etcd were not synced, since every machine has them. That took 6 s off: the last sync began after 16 to 59 s, where it had been 22 to 58. **One run of 40 still failed,** at a load of 95.
A review then showed that a machine which rejoins does need that file, and that nobody mends it once another follows it. So we took the change back.

| Not done | Why |
|---|---|
| Do not wait for the name's sync | A launcher on the folder's own server could act on an event that its crash then takes back |
| Link first, and make both syncs at once | A crash could leave an empty last file that nobody can mend |
| Put a batch into a symbolic link's text, which appears with its name | One sync and no loser, so it is the one to try. It changes the folder's format |

**Mended: one sync for all that waits.** Once a write has taken a quarter of a lease, a writer puts its batches into the text of symbolic links, four events to each, and syncs
the folder once for up to 32 of them. A link appears with its contents, so a writer that loses its place has synced nothing. And the log's thread keeps looking at the folder
while another thread writes, so a slow write no longer counts as an absence, which had cost a canvass after each batch. With syncs of 6 s, the repair of the test ended 14, 15 and 15 s after the power cut,
of the 60 that it may take. The test is unchanged.

We first wrote every small batch as a link. That lost: tools that copy or clean a folder treat dangling links in their own ways, and only a journalling file system promises that the sync of a folder covers
the text of a new link. So a quick folder has plain files, as before. A folder that refuses symbolic links gets files too.

**Tests.** `store.FolderLog.ThatIsSlowTakesOneSyncForAllThatWaits`, `ThatIsSlowNeedsNoSymbolicLinks` and `NorFromADamagedLink`. **Cost.** A second form of batch, and a short-lived thread for each write.
