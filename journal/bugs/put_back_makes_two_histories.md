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
