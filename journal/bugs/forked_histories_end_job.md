# Machines that had acted on different logs hung

**Found by** an independent test of [the fix for forks that move nothing](restored_store_forks_log.md), which brought it.

**How it showed.** One machine of three appended and was paused. The store was restored, and the other two appended. When the first woke, it waited for answers that it had been given.
Its rank's get did not return, the others could not finalise, and nobody ended the job.

**Cause.** A claim had a field for the part of the log that its launcher has acted on, but no note filled it. So no launcher could find that both had acted.
No test noticed: the simulator also counts a fork that is found in the store.

**Fix.** Each note carries that part.

**Wrong guess.** We first tried to lose a confirmed write in this way. With half of the machines or more silent, the write was not confirmed before `FERRY_EXPEL`, and after so long the sleepers wait for answers.

**Test.** `stories.forked_histories_end_job`.
