# Open: a task's get outlasts the default timeout

**How it shows.** A watched task gets unmirrored memory of a node that is paused for 15 s. It waits for the whole pause, though `FERRY_TIMEOUT` is 10 s.

**Cause.** Two promises meet: an error within the timeout, and a loop that needs no look at statuses and outlasts a pause.

**Why no rule keeps both.** After 10 s the bytes have not come, so a call that returns leaves its buffer unfilled. A loop that ignores the status may keep that buffer for later tasks, unseen by ferry.
So nothing that this process adds afterwards can be trusted, and either the pool or the rank must fail. If every other rank reads that memory, the same befalls each.
[The design](../one-deadline.md#a-watched-tasks-calls) has the options. A timeout that the user has set is kept.

**Test.** `open.task_get_outlasts_default_timeout`.

**A second reader,** who wrote none of this, finds that no rule keeps both promises, as argued. But the timeout alone can be kept, so this is a choice. To try that takes no code: with `FERRY_TIMEOUT=10s` the script's get gave
`FERRY_ERR_UNREACHABLE`, and the pool ended with `FERRY_ERR_TASK` on both ranks, for a pause that costs nothing by default. The released `ferry.h` says that such a call "repeats itself for FERRY_GIVE_UP".
So that default would fail programs which follow it, and it was not changed. The wait is bounded all the same, by a setting.
