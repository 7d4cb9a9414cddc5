# Survivors got different statuses from `ferry_finalize`

**How it showed.** The tester who attacked [the fix for groups](group_members_differ_on_inexact_sum.md) found it. A rank took a group's exact sum out of its range, and died.
`ferry_finalize` gave `FERRY_ERR_INEXACT` to the other member, and `FERRY_ERR_RANKS_FAILED` to a rank outside the group.

**Cause.** Each rank looks for such sums by itself, after the round that reports the failure. This call had no later round, and puts an inexact sum first.

**Fix.** After a round that reports new failures, it runs another.

**Test.** `InexactSumsOfAFailedRank.AreToldToAllAtTheEndOfTheJob`.

**Cost.** One more round, if ranks have failed since the last collective.

**Attack.** A tester who did not write it ran 240 jobs of 5 to 22 ranks in which a member of a group died before the call, and up to two more ranks
or nodes were killed or paused around its start. It ran 12 more with a dying rank under Open MPI, and 20 in Python. None hung, and the survivors always agreed. In 8 jobs the group's other
member was lost too, and all got `FERRY_ERR_RANKS_FAILED` with no word of the sum. The test fails without the fix. As first written it also failed 9 times
in 10 on two cores, because the rig took the agents' end for a death. That was mended, and it then passed 60 times in 60.
