# Survivors got different statuses from `ferry_finalize`

**How it showed.** The tester who attacked [the fix for groups](group_members_differ_on_inexact_sum.md) found it. A rank took a group's exact sum out of its range, and died.
`ferry_finalize` gave `FERRY_ERR_INEXACT` to the other member, and `FERRY_ERR_RANKS_FAILED` to a rank outside the group.

**Cause.** Each rank looks for such sums by itself, after the round that reports the failure. This call had no later round, and puts an inexact sum first.

**Fix.** After a round that reports new failures, it runs another.

**Test.** `InexactSumsOfAFailedRank.AreToldToAllAtTheEndOfTheJob`.

**Cost.** One more round, if ranks have failed since the last collective.
