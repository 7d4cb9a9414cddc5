# Two machines lost their keeper (K3)

**How it showed.** A job of two machines ran with `--survive`, and machine 0 crashed. Machine 1 had a copy of every byte, but ended.

**Cause.** Machine 0 alone kept the log. Machine 1 cannot tell its crash from a cut, after which both would go on. Even a certain death is not
enough: the keeper may have expelled machine 1 during a cut, and overwritten data, before it died. So a third party has to know the end of the log.

**Fix.** The machines have one already: the folder in which they meet. The keeper writes each batch of events there before anybody hears of it.
A launcher that has had no answer for 2 s reads and writes those files itself (`store/folder_log.h`). `link` gives each batch its place, and fails
if that is taken, so the file system decides, and no launcher has to judge whether another has died. A keeper that finds the folder full closes
that log with a mark, and goes on in its memory. If the folder has been removed, it does so only if nobody else can have written.

**What remains.** The job does not outlive its keeper with `FERRY_KEEPERS=one`, which asks for that, or after the folder has filled up.

**Test.** `launcher.Leaving.TwoMachinesOutliveTheirKeeper` and `AKeeperThatWakesAfterTheEndDoesNotGoOnAlone`;
`launcher.FolderWithEtcd.OutlivesMachineZeroWithoutItOnThePath` and `AFolderThatFillsUpDoesNotStopTheLog`; and `store.FolderLog.*`.
All ran on a local file system, and none on NFS.

**Cost.** A file for each batch, and 20 looks a second into the folder by the keeper, and by each launcher that has once missed it (not measured).
Failovers wait while the folder hangs. So if machine 1 serves that folder, the job now waits for it after its crash. A keeper that is paused
for `FERRY_EXPEL` is expelled like any other machine.

**Attack.** A reviewer who did not write it ran the check on two machines, with crashes of each, pauses and cuts while both reached the folder, and found no
wrong answer. A cut longer than `FERRY_EXPEL` costs one of them its ranks. Folders that were damaged, older, stale or out of files did break it: see
[the forks](folder_log_forks.md) and [the stalls](folder_log_stalls.md). Jobs then outlived folders that were deleted, hung, or read-only for a while.
