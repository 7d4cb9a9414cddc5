# Open: a task's get outlasts the default timeout

**How it shows.** A watched task gets unmirrored memory of a node that is paused for 15 s. It waits for the whole pause, though `FERRY_TIMEOUT` is 10 s.

**Cause.** Two promises meet: an error within the timeout, and a loop that needs no look at statuses and outlasts a pause.

**Why no rule keeps both.** After 10 s the bytes have not come, so a call that returns leaves its buffer unfilled. A loop that ignores the status may keep that buffer for later tasks, unseen by ferry.
So nothing that this process adds afterwards can be trusted, and either the pool or the rank must fail. If every other rank reads that memory, the same befalls each.
[The design](../one-deadline.md#a-watched-tasks-calls) has the options. A timeout that the user has set is kept.

**Test.** `open.task_get_outlasts_default_timeout`.
