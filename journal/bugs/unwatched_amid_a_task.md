# A rank that had stopped could be unwatched in the middle of a task

**How it showed.** A rank calls `ferry_tasks_stop` before its loop, and is handed a task that another has left. A call fails, and an accumulate is
refused. `ferry_tasks_unwatch` then succeeded, so the task would count as finished without that term.

**Cause.** That call asked whether the rank had used its own cell, which only a claim does.

**Fix.** It asks whether any thread has been given work.

**Test.** `ARankThatHasStopped.CannotBeUnwatchedInATaskEither`.

**Cost.** None.
