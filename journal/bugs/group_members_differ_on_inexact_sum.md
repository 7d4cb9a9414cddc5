# Members of a group got different statuses from one collective

**How it showed.** A tester of the C library found it. Rank 2 took an exact sum out of its range, and died. One `ferry_seal` in the group of
ranks 0 and 1 then gave `FERRY_ERR_INEXACT` to rank 0 and `FERRY_OK` to rank 1.

**Cause.** Each rank asks by itself, after a round, for what a failed rank has left. In the whole job, the report of the failure outranks the
answer. A group without that rank has no such report.

**Fix.** What a rank finds in a group's round is kept for its next fence.

**Test.** `InexactSumsOfAFailedRank.GiveTheMembersOfAnotherGroupOneOutcome`.

**Cost.** None.

**Attack.** A tester who did not write it ran the case again, and with a group's allocation, free, and both ends of a phase in place of the seal, with the sums in a
group's segment and in one of the whole job. The members always agreed, and the inexact sum was still reported. A barrier and the end of a pool agreed too.
But `ferry_finalize` gave `FERRY_ERR_INEXACT` to one rank and `FERRY_ERR_RANKS_FAILED` to the other, since there the failure does not outrank the sum. And a group's
seal used up the `FERRY_ERR_RANKS_FAILED` that a refused allocation of the whole job had left, so that the job's next barrier gave `FERRY_OK`. Both are older than the fix.
The test fails without the fix, and passed ten times on two cores.
