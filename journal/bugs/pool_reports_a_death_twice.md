# A pool's end reported a death that its beginning had reported

**How it showed.** The history check saw `ferry_tasks_begin` and `ferry_tasks_end` both give `FERRY_ERR_RANKS_FAILED` for one death. The sums were right.

**Cause.** The pool noted the count of failures before the two rounds that open it to newcomers, since the count was part of what newcomers are told.

**Fix.** Each process notes its own count as it enters the pool, and newcomers are told none. Any rank's warning reaches all, so a newcomer still hears of
earlier deaths in the pool from those who saw them. If none of those is left, the last of them died after it came.

**Test.** `Newcomers.ADeathInAnyRoundThatBeginsTheirPoolIsReportedOnce`. Without the fix it fails in the job's 13th round.
