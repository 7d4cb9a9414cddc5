# A short cut at the job's end had a rank killed

**How it showed.** A machine was cut off for 14 s just after its rank had finalised. The others ended and took the log with them. Its launcher
later killed the rank, which was still writing its results.

**Cause.** The keepers of the log waited only 10 s for the others.

**Fix.** None of its own. The case has passed since the keepers wait for every machine's [last word](failed_rank_exit_0_elsewhere.md).

**Test.** None of its own. `AfterTheJob.TheLogStaysForAMachineThatHasYetToHearTheOthers` has a related case.

**Cost.** None beyond that fix.
