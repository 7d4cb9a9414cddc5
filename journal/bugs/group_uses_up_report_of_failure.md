# A group used up the report of a failure that the whole job was owed

**How it showed.** A tester of the pools and groups found it. A rank died, and an allocation of the whole job was then refused. A seal in a group that had lost nobody
gave `FERRY_ERR_RANKS_FAILED`, and no call of the whole job ever did.

**Cause.** A refused call left its warning to the rank's next collective, whoever took part in that.

**Fix.** That report is kept for the same ranks. If there is no memory to note it, it goes to the next collective as before.

**Test.** `AGroup.DoesNotUseUpAReportThatARefusedCallOwesTheWholeJob`.

**Cost.** None.

**Attack.** A tester who did not write it ran ten orders of calls after a rank's death: refused allocations of the job and of a group, calls that did not match,
saves, a pool and `ferry_finalize`, with three groups that overlap. The job and each group that had lost the rank heard of it once, and the other group never.
The test fails without the fix, and passed 60 times in 60 on two cores.
