# A task's next call was taken for another try

**How it showed.** The developer who mended [task_adds_after_get_without_memory](task_adds_after_get_without_memory.md) made it up, to show what that fix leaves. A task that
looks at no status gets the same word into the same buffer twice in a row. In two runs of it, the heap is full for the first get and not for the second. The pool ends with
`FERRY_OK` and 5 for 10.

**Cause.** From a task's second run on, the same call right after `FERRY_ERR_NO_MEMORY` is taken for another try.

**Fix.** What was built trusts no first run, so it takes a refusal in two. To trust no run at all would close the rest, and was not built. A task that frees a cache and tries
again, or asks for less, makes the same calls as this one. If it were refused in every run, its pool would end with `FERRY_ERR_TASK` though it had done as `ferry.h` asks.

**How it ended.** ferry [stopped guessing](../errors-in-tasks.md) what a task has noticed. A call that lacks memory repeats itself for `FERRY_TIMEOUT`, and then fails the pool.
A task that frees a cache and tries again says so with `ferry_tasks_unwatch`.

**Test.** `TaskWithoutRoom.FailsItsPoolThoughItsNextCallIsTheSame`, and `MayTryAgainIfItsRankIsUnwatched`.
