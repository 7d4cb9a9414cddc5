# A task's get outlasted the timeout that was set

**How it showed.** A review of the promises paused a node for 10 s, with a `FERRY_TIMEOUT` of 1 s. A watched task's get gave no error.

**Cause.** Such calls repeated themselves for `FERRY_GIVE_UP`, whatever they waited for.

**Fix.** In part. If only `FERRY_TIMEOUT` is set, a call to a silent target is not repeated. With neither set it still is. [The design](../one-deadline.md) has the options that lost.

**Test.** `stories.task_get_outlasts_timeout`.

**Cost.** That pause now fails the pool, with a message that names `FERRY_GIVE_UP`.
