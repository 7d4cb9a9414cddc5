# A pause of half a timeout failed a pool

**Found by** an independent test of [the one deadline](../one-deadline.md), which had brought it. `FERRY_TIMEOUT` was set, and a task waited for a held mutex when its node was paused.

**Cause.** A lock's last attempt may have only an eighth of a timeout. If that passed without an answer, the target counted as silent, which ends a task's call.

**Fix.** If the holder has used up more than an eighth, the reason is the held mutex. The task asks again, with a whole timeout.

**Cost.** A task's lock may see up to two timeouts of silence, if the mutex was held before it. Other locks are unchanged.

**Test.** `tests/stories/task_lock_outlasts_short_pause.sh`.
