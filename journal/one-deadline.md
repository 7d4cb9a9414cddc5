# One deadline for each call, and an end to the waits of collectives

## The problem

The fifth promise is "an error within a set timeout". ferry counted from the last *progress*, and four things were progress: a piece, any answer to the
node, a step of a repair, and the end of one. Mutexes and `ferry_wait_until` had clocks of their own. Independent tests and the check of histories kept finding calls that took
two timeouts, and each fix added a condition to `Silence::measure`. Collectives waited for good.

| Scene | Timeout | Before | Now |
|---|---|---|---|
| [A get, behind a repair that sticks](bugs/stuck_repair_restarts_timeout.md) | 5 s | 8.8 s | 5.0 s |
| [A get that is withheld](bugs/withheld_get_gets_second_timeout.md) | 6 s | 9.2 s | 6.0 s |

## Transfers

`lib/node/deadline.h` has the rule. A repair extends nothing. An earlier try at that was undone, because a get failed during a sound repair. The mistake was to
let one clock answer two questions: when a call returns, and when to stop trying. Now a timeout also records its reason (`Delay`). Whatever repeats calls for
the program (pools, Python, Fortran, `libarmci`) does not count `FERRY_GIVE_UP` while a repair advances. So those outlast a repair of any length, as before.

Gone are `WaitForThread`, `Awaiting`, the eighth of a timeout that each wait kept, the shard that a thread showed to others, and the mutex's second timeout.
A gather now waits for all its targets at once, since a slow one hid the silence of the next.

**One extension was deleted, and came back.** With only the call's own pieces counting, `faults.NarrowLink.NoRankTimesOutBehindTheOthersOfItsNode` failed: eight ranks
share a slow, healthy link, and the last one's turn comes after two timeouts. That target is neither paused nor unreachable, so the promise does not ask for an
error, and the release had promised none. An answer to an older request of the node therefore still counts, but never while the shard awaits a holder. There are only so many of those.

Two mistakes of the new code were found by old tests. Each shard of a fence began with the time that the one before had just added, so the last timed out first.
And a wait for another thread was extended by the queue, though that thread was stuck elsewhere. Now only a wait in the queue is.

## A watched task's calls

The loop need not look at statuses, so a call that gives an error must fail the pool. Three ways to give the error in time were weighed.

- Always give it. Then any cut of over 10 s, of any node, fails a pool that the release would have finished.
- Give it, drop the run's accumulates, and run the task again. A program that keeps fetched blocks for later tasks would keep one that never came, and the sums would be wrong in silence.
- Give it if the user has set `FERRY_TIMEOUT` and not `FERRY_GIVE_UP`, and only for a target that shows no life. This was chosen.

So with neither set, such a call still has 5 minutes. That stays on the list of known issues.

## Collectives

The length of a wait says nothing, since a rank may compute for hours. So each limit runs only on evidence.

- **A stopped rank.** Only its own agent can see that. A round's queries now say whether a rank that runs is waiting. The agent kills a rank that has not been
  scheduled through `FERRY_GIVE_UP` of that. Without the waiter's word, suspending all ranks but not their agents would kill those that had yet to enter.
  To have the waiters give up instead would cost 4,095 healthy ranks for one. A debugger's stop is deliberate, and is left alone.
- **A node that cannot be expelled, or no log.** Nobody can be failed then. In the opening fence the call gives `FERRY_ERR_TIMEOUT`, and has not begun. After that, the rank leaves the job.
  "Still in it, call again" lost: the others may complete a free or a seal that this rank takes for undone, and a program that passes over the status would match its next barrier with their last.
  A rank's failure is the one event that every collective copes with at every step.
- Leaving takes at least four times `FERRY_EXPEL`, whatever `FERRY_GIVE_UP` is. Otherwise a short setting would let one machine's loss of power end the job.

## Costs

- A transfer can time out in a sound repair. A program that takes that for fatal needs a loop, or a longer timeout.
- An outage of over `FERRY_GIVE_UP` ends the ranks that wait in a collective which needs the log. They [can still read](bugs/given_up_wait_loses_fenced_data.md), until they exit.
- Speed was not measured. A call sets a few more thread-local words, and a lock reads the clock twice more.

**Attack.** An independent test ran pools, Python and Fortran through real repairs of several timeouts on a narrow link. The deadline held, but its *reason* was wrong in three ways,
each of which ended a program that the release finished: [between two repairs](bugs/fortran_fence_outlasts_two_repairs.md), [after a held mutex](bugs/task_lock_outlasts_short_pause.md),
and [on a link that a repair fills](bugs/task_outlasts_link_filled_by_repair.md). Those are mended.
Ranks that were stopped in a task or before a save were killed in time, and the sums were right. A task of 20 s, and a rank that was stopped seven times for 2 s, were waited for under a limit of 4 s.
With one waiter among 20 nodes, a stopped rank's time began only once the others had stopped computing, which holds nobody up for more than one limit.
At first any outage counted, which [lost a job that the release kept](bugs/outage_ends_wait_for_computing_rank.md).
The tests that had replaced the two scenes at the top allowed ten timeouts, so `faults.OneClock.IsNotRestartedByARepairThatSticksNorByAnAnswer` now has their tighter bound.
