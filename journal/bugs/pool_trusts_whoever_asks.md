# A task's sum was wrong if it only logged an error, or read in another thread

**How it showed.** A task that prints `ferry_last_error()` after a get of lost memory, and goes on, had its term added, and the pool ended with `FERRY_OK`.
So did one whose get, or whose accumulate, was made by another thread and failed.

**Cause.** To ask about an error was taken for dealing with it, and only the task's own thread was watched.

**Fix.** A failed call of any thread [marks its rank](../errors-in-tasks.md), and `ferry_last_error` only returns its text.

**Test.** `TaskWithLostInput.AddsNothingMoreAndFailsItsPoolHoweverItRead`, `TaskInAPause.FailsItsPoolIfAnotherThreadsReadTimesOut` and
`ATaskThatPassesOver.AnAccumulateThatIsOutOfBoundsOrOfAnotherThreadFailsItsPool`.

**Cost.** A program that deals with errors itself must say so.
