# When no rank survived, a slow launcher lost etcd before it heard of that

**How it showed.** `launcher.Folder.NoMachineSucceedsIfNoAgentStarts` failed once under load. Two launchers saw the last death and left,
with their members of etcd. The third had not seen it, and waited for the log for over a minute.

**Cause.** At the end a launcher awaits only the machines that may have a survivor, and there were none.

**Fix.** If no rank has survived, it awaits every other launcher that still takes calls.

**Test.** `launcher.Folder.TheLogStaysForAMachineThatHasYetToHearThatNobodySurvived`.

**Cost.** Such a job ends a second later if a machine has died, and `FERRY_EXPEL` later if a launcher is paused.

**Attack.** A reviewer who did not write it read the wait for an end: a launcher that refuses calls is dropped at once, and a paused one after
`FERRY_EXPEL`. Neither changes the exit status. They ran its test, and no new case.
