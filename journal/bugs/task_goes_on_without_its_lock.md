# A task went on without its lock, and the pool ended well

**How it showed.** A tester of the C library found it. A mutex's holder was stopped halfway through an update, for longer than the timeout. A task that looked at
no status read the half-changed words, and the pool ended with `FERRY_OK` and 60 for 100.

**Cause.** A task need not look at timeouts, but a lock that timed out did not spoil its run.

**Fix.** It does now, as a refused write does, unless the thread tries the same lock again at once.

**Test.** `ATaskWhoseLockIsRefused.IsRunAgainUnlessItLocksAgainAtOnce`.

**Cost.** A task that gives up on a lock is run again, until it gets it.
