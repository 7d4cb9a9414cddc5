# Members of a group got different statuses from one collective

**How it showed.** A tester of the C library found it. Rank 2 took an exact sum out of its range, and died. One `ferry_seal` in the group of
ranks 0 and 1 then gave `FERRY_ERR_INEXACT` to rank 0 and `FERRY_OK` to rank 1.

**Cause.** Each rank asks by itself, after a round, for what a failed rank has left. In the whole job, the report of the failure outranks the
answer. A group without that rank has no such report.

**Fix.** What a rank finds in a group's round is kept for its next fence.

**Test.** `InexactSumsOfAFailedRank.GiveTheMembersOfAnotherGroupOneOutcome`.

**Cost.** None.
