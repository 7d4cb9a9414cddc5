# A machine that the folder had failed ended with the keeper

**How it showed.** Of two machines, the keeper was paused, and the folder was read-only for the other. That one [turned to the keeper](folder_without_writes_expels_healthy_node.md),
which was then killed. The folder had the whole log and took writes again, but the machine gave up, and ended with the last copies.

**Cause.** Only a machine that was in the folder waited for it. One that had been sent away stays away for 5 s, and could reach its limit for a dead keeper meanwhile.

**Fix.** The folder's log now says whether it is missing or only failing. After a failure, a machine that holds data waits without limit, and tries the folder again.

**Test.** `launcher.FolderWithEtcd.AMachineThatItHasFailedOutlivesTheKeeper`.

**Cost.** If the folder never recovers, such a machine warns and waits until its launcher is ended.

**Attack.** A reviewer who did not write it kept the folder read-only after the keeper's death. The job finished when it took writes again 30 s later, and
the machine gave up when it was removed. Ctrl-C ended the wait, and a single SIGTERM did not.
