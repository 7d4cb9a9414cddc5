# An expelled machine put back its own history, and went on

**How it showed.** A tester of the folder found two cases, both caused by [an earlier fix](old_folder_takes_back_fenced_write.md). An expelled
machine woke to an older folder, put back what it knew, and went on beside the healthy machine. In the second case the job had ended. One expelled
machine put back its history and ended, and another then found no loss and revived the job. In both, a get gave an overwritten value with `FERRY_OK`.

**Cause.** A launcher that had been out of touch went on if the next launcher accepted a call. So does one that has expelled the caller, or is
paused. And it wrote before it called, which hid the loss from others.

**Fix.** The call is gone. A launcher that was out of touch writes nothing to a folder that lacks part of its history, and does not go on there.
The exception is the last machine with a node: nobody else has memory to go on with.

**Test.** `launcher.Leaving.NorIfItSeesTheLossFirst` and `store.FolderLog.AJobThatMayHaveEndedIsNotRevived`.

**Cost.** [A folder that is away and comes back older ends the job](old_folder_ends_job.md) again.

**Attack.** A tester who did not write it reran both cases, which no longer show, and found two more that the code before the put-back does
not have. A machine was paused for 1.1 s, which counts as being in touch, while two others took over its memory and fenced writes. They crashed
as the folder went back. It put back a log without that failover, and read an overwritten value with `FERRY_OK`, in 4 runs of 4. If the others
were only paused, its get waited. And the last machine with a node was paused while a launcher with `--rejoin` took its place and ended the job.
From a restored folder it then went on with that job, though with no wrong value. The tests passed on two cores. That of the store fails without
the fix, but no test of the store notices if only the check of the 2 s is left out. That of the launcher then did not end within a minute.
