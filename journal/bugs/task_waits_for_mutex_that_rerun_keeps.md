# Tasks that passed over a refused unlock could wait for each other

**How it showed.** The tester who attacked [the fix for refused unlocks](task_keeps_mutex_and_pool_never_ends.md) found it, and it is older than that. Two tasks take two
mutexes one after the other, in opposite orders. They repeat a refused lock, but do not look at their unlocks. After one pause each keeps its first mutex, and waits for the other's.

**Cause.** A refused unlock only spoils the run, and these tasks never reach the next one. `ferry.h` says to repeat that call, but the model says that a task need not look at timeouts.

**Fix.** A task's unlock [repeats itself](../errors-in-tasks.md) until it is done, so no mutex is left for a next run. If it gives up after `FERRY_GIVE_UP`, so do the locks that wait for it,
and the pool ends with an error.

**Test.** `TasksInAPause.LeaveNoMutexHeldForEachOther` and `ATaskBehindAStuckPut.SitsOutAnUnlockOrTheEndOfAnAccess`.
