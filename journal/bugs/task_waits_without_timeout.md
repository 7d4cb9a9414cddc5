# Open: task waits without timeout

**How it showed.** One node of two is paused for 7 s. A task's accumulates wait for the whole pause, with no error, though FERRY_TIMEOUT is
1 s.

**Cause.** a task's calls wait for mirrored memory without limit, since a loop that left at the error would end the pool.

**Fix.** None yet. The script says what is known.

**Test.** [`open.task_waits_without_timeout`](../../tests/open/task_waits_without_timeout.sh), which is expected to fail.
