# A task's get had no timeout

**How it showed.** One node of two is paused for 7 s. A task's get stands behind a write of its rank, and waits for the whole pause with no
error, though `FERRY_TIMEOUT` is 1 s. So do its waits, accesses, atomics, locks, and writes to other mirrored memory than the outputs.
And while all agents are stopped, `ferry_tasks_next` gives its error only after a further `FERRY_GIVE_UP`.

**Cause.** It is meant to: a pool's loop need not look at statuses, and would go on with bytes that never came. It also
[ends at the first error](long_outage_ends_pool_loop.md) of the pool's own calls, and leaves its tasks undone.

**Fix.** None. [We tried](task_waits_without_timeout.md) to let the get fail and run the task again, and [got wrong sums](task_uses_bytes_that_never_came.md).
A program may keep a block that it believes it has fetched. Once the get has returned, ferry can neither fill that buffer nor tell whether
it was used. So the get must either wait or risk a wrong sum, and the late error is the lesser harm.

We also built the stricter way: the get fails in time, and its rank gives its task back and takes no more of that pool. On two nodes with a
timeout of 2 s, a loop that keeps what it has read met pauses of 6 s. After one pause the other rank finished, and the sum was right. But the
next pool used the kept bytes, and ended with `FERRY_OK` and 200 for 400. After a pause of each node no rank was left, and the pool gave
`FERRY_ERR_TASK`. As it is, the same program gets every sum right. To bar the rank for good would be to fail it for another node's pause.

**How it ended.** The wait is [bounded by `FERRY_GIVE_UP`](../errors-in-tasks.md), and says so at every timeout. After that the get fails, and so does the pool, on every rank. That is what the
stricter way lacked: its first pool ended well, so nothing told the program that it had kept bad bytes. With `ferry_tasks_unwatch`, a task's calls and the pool's own have the usual timeout.

**Test.** `ATaskInALongPause.GivesUpAtTheLimitAndFailsItsPool` and `APoolInALongOutage.GivesUpAtTheLimitAndCanGoOn`. The check's excuse `task-get-deadline` is gone.
