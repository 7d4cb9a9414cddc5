# A launcher gave 0 for a job in which nothing was alive

**How it showed.** With `--survive`, one machine crashed, and the last node on another died before that had been noticed. Its launcher exited with 0.

**Cause.** A launcher whose nodes had all died counted on any rank that the log did not yet show as failed.

**Fix.** It waits half a second, and then until an agent of another machine accepts a call, or the job is over. If none accepts, it gives 1.

**Test.** `launcher.Folder.NoMachineSucceedsIfTheOthersHaveCrashedUnnoticed`. `ALauncherWhoseNodeDiesAfterItsOfferKeepsTheLog` now
also runs with a wait past that half second, so that it still reaches its case.

**Cost.** Such a launcher exits half a second later, or much later if nobody answers.

**Attack.** A reviewer who did not write it read the change, and found no fault. The longer wait had replaced that test's 200 ms, which is back beside it.
