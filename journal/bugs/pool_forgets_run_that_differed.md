# A pool vouched for its sums after it had seen a run differ

**Found by** an independent test of b208ffd2.

**How it showed.** A task added to two words, and its second run did so in the other order. That run added to one word twice, got `FERRY_ERR_TASK`, and exited.
A third run found both parts counted. The pool ended with "the sums are complete all the same", and the words were 0 and 2. Giving the task back, as Python does, had the same effect.

**Cause.** The difference was only in the thread's `Attempt` until its next `ferry_tasks_next` stored it in the cell. The stray part had set its bit in a tally with a later end, so no check was left to contradict.

**Fix.** The accumulate stores the difference in the cell before it gives `FERRY_ERR_TASK`. So does the end of a run that was too short, before its fence.
If the counter is silent, the call gives `FERRY_ERR_UNREACHABLE` in time, as for any other target. A rank that gives such a task back stores it again before it meets the others.

| Option that lost | Why |
|---|---|
| Mark the rank, as for any failed call | Unwatched ranks and Python have no marks, and the end would no longer name the task |
| Wait until the counter answers | A late error, also for programs that look at every status |

A run that lacks part of a scatter had shared the flag. It has its own now, since giving that task back must not fail the pool.

**Test.** `TaskThatWasSeenToDiffer.FailsItsPoolWhateverItsRankDoesNext`, watched and not, with a death and with a give-back.

**Cost.** One round trip, in a pool that fails anyway. A run that dies before its difference shows is still not seen, and `ferry.h` does not say that it is.
