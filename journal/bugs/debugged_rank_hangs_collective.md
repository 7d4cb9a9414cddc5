# Open: collectives wait without limit for a rank that a debugger holds

**Found** when [collectives got their limit](../one-deadline.md#collectives).

**How it shows.** A debugger holds one rank. Its agent says so after `FERRY_TIMEOUT`, but the others stay in their barrier, and get no error.

**Cause.** A rank that has entered a round cannot leave it and stay in the job. So a wait ends only by somebody's failure, and an agent kills only a rank that a signal has stopped.

**Why it stays.** To kill this one too is a change of one letter in `agent/stopped_ranks.cpp`. But whoever rests at a breakpoint for five minutes would lose the rank, and the release allows that.

A rank that alone is frozen by its control group is not in the state that the agent looks for either. That case was not run, since the tests make no real control groups.

**Test.** `open.debugged_rank_hangs_collective`.
