# A rebooted fleet took its job for ended

**Found by** an independent test of the launcher.

**How it showed.** All machines came back after a loss of power. Just as machine 0 began the job again, the others exited.

**Cause.** They had seen the old job, and a decision that vanishes means that it has ended. But machine 0 removes the old decision before it writes the new one.

**Fix.** Whoever has answered a call leaves that question to machine 0, which gives up for all if the job has ended.
Writing the decision first lost: the job would start while its keeper still removes files, and a crash in between would leave two decisions.

**Test.** `stories.rebooted_fleet_takes_its_job_for_ended`.
