# A task passed over the refused end of an access, and its stores never arrived

**How it showed.** A tester of the pools and groups found it. `ferry_access_end` was refused in a pause, and the task did not look. The pool ended well, and
another rank read 0 for 7. With a put in its place the task was run again.

**Cause.** That end is a write, but was not watched as other writes are.

**Fix.** It spoils the run, unless the thread ends the access again at once. So the next run makes the stores. As `ferry.h` says, the first access stays open
until the program ends it.

**Test.** `ATaskThatPassesOver.ARefusedUnlockOrEndOfAnAccessIsRunAgain`.

**Cost.** Such a task is run once more.
