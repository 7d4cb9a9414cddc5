# A short cut after the job's end made one launcher give 1

**How it showed.** Found by reading. A machine has said its [last word](failed_rank_exit_0_elsewhere.md), and is cut off for over 10 s but
less than `FERRY_EXPEL`. The others finish, give 0, and take the log with them. It never hears of them, and gives 1.

**Cause.** The keepers waited only 10 s for the other machines to leave.

**Fix.** They wait `FERRY_EXPEL` more for a machine that has said its last word, unless they have been warned.

**Test.** `launcher.AfterTheJob.TheLogStaysForAMachineThatHasYetToHearTheOthers`.

**Cost.** A machine that dies after its last word holds the keepers up for that long.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
