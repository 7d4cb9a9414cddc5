# A task went on without its lock, and the pool ended well

**How it showed.** A tester of the C library found it. A mutex's holder was stopped halfway through an update, for longer than the timeout. A task that looked at
no status read the half-changed words, and the pool ended with `FERRY_OK` and 60 for 100.

**Cause.** A task need not look at timeouts, but a lock that timed out did not spoil its run.

**Fix.** It does now, as a refused write does, unless the thread tries the same lock again at once.

**Test.** `ATaskWhoseLockIsRefused.IsRunAgainUnlessItLocksAgainAtOnce`.

**Cost.** A task that gives up on a lock is run again, until it gets it.

**Attack.** A tester who did not write it ran the case again, and kept a mutex for over three timeouts from tasks in Python and Fortran. Those that waited, by `locked()`, by
a loop around `lock()` or without `stat`, ran once. Those that passed over the lock ran four times. Every sum was right. Without the fix the test hangs, and with it
the test passed ten times on two cores.

The tester found a hang that the fix had caused. A task passed over a `ferry_unlock` whose fence had timed out in a pause, and so its rank kept the mutex. Another
rank's task was then run again without end. An older gap showed too: a task passed over a refused `ferry_access_end`, and the pool ended well without its stores.
