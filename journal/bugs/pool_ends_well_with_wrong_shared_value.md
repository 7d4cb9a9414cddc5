# A pool vouched for a wrong sum, after a rank had shared a bad value and died

**How it showed.** It was a listed limit, which an independent test of pools reproduced: a task passed over a failed get, kept the result
for its neighbours by a pointer or in a file, and was killed. The sum was 0 for 50.

**Cause.** [A mark](../errors-in-tasks.md) was in private memory until the rank's [next write](marked_rank_leaves_wrong_input.md).

**Fix.** The mark lies in the node's memory, and the agent reports it in the event of the rank's death. That needs no heap, no room and no
other node. The failing call also records it in the ledger before it returns, so that it outlives the node. If it cannot, [the rank ends](#the-rank-that-is-not-heard).

**What lost.** The ledger alone: the likeliest errors are a lack of heap and a silent node, and just then the record may fail too.
At first the call returned its error all the same. That left one case: the rank cannot reach the ledger, shares its value by a file with another node, and its whole node is then lost.

**Test.** `tests/stories/pool_ends_well_with_wrong_shared_value.sh`, and `FailsItsPoolThoughItsRankThenDies` in
`tests/faults/task_errors.cpp`, with and without heap.

**Cost.** A watched C rank that exits at an error now fails a pool that the others could have finished. Such a program looks at statuses,
and should call `ferry_tasks_unwatch`. Fortran's calls without `stat` stop the program, so they no longer mark. A rank's first failure takes
one more round trip.

**Attack.** An independent test failed a call while the counter's agent was paused, and then killed the rank, or its node. It also let a
rank exit at an error, watched and unwatched. Each pool ended as documented, and no mark reached the next two. A call that fails at once
takes one timeout if the counter is paused. The case that is left looks to the survivors just like a plain crash of the node, so no rule of
theirs can mend it.

## The rank that is not heard

`stories.unheard_rank_leaves_wrong_file` shows it: the rank's agent is stopped, its get times out, and its node is killed once the file is written.

**A first attempt.** A failed call ended its process whenever the ledger had not taken the mark, as one of [an expelled rank](lost_node_leaves_wrong_file.md) does. The script then passed.
But `stories.task_get_outlasts_timeout` failed: a mere pause of the other of two nodes ended a healthy rank, which would have looked at its status. Without `--survive` that ends the job and its memory. It was dropped.

**Every rule breaks something.** Take a rank whose node is cut off from all others and from the log, but not from a shared disk. When its call's timeout is over, it cannot tell whether the cut will heal. It has three choices:

| The call | Breaks |
|---|---|
| Goes on waiting | An operation to an unreachable target fails within its timeout |
| Ends the process | A cut that is shorter than `FERRY_EXPEL` fails no rank |
| Returns its error | Nothing, unless the program passes over that and shares what it makes of it outside ferry |

After the third, the survivors have seen exactly what they see of a node that crashed during the call, and that must not fail their pool.
With no `FERRY_TIMEOUT` set, a task's call repeats itself for `FERRY_GIVE_UP` first.

**Fix.** A wrong sum is the worst of the three, so the error is never returned unless the ledger has the mark. The rank tries to record it for as long as a task's call would try, and then ends with 1:

| Settings | It tries for |
|---|---|
| `FERRY_TIMEOUT` is set, and `FERRY_GIVE_UP` is not | One more timeout |
| Otherwise | `FERRY_GIVE_UP`, or until it is expelled |
| It lacks the heap for the record | One more timeout. That ended a rank whose very first request was the record, so a pool now begins by making room for one |

| Option that lost | Why |
|---|---|
| End at the failed call's own deadline, as in the first attempt | A call that has timed out has no time left, so even a healthy counter would have had to answer at once |
| Always end after one more timeout | With default settings, one thread's get in a short pause or cut would end a healthy rank, and without `--survive` the job and its memory. The independent check, which sets `FERRY_GIVE_UP`, calls such a death a needless failure, and rightly |
| Wait without limit | A program that has set `FERRY_TIMEOUT` has asked that nothing hangs |

**Cost.** While the counter is silent, a failed call of any thread of a watched rank gives its error late, or never. On two nodes any pause silences it. The independent check lets such a call be late, but only for as long as a fault explains it.
A program that looks at its statuses avoids all this with `ferry_tasks_unwatch`.

**Tests that changed.** `stories.task_get_outlasts_timeout` and `ATaskInALongPause.GivesUpAtTheLimitAndFailsItsPool` now pause a node that the counter can do without, and demand the same errors in the same time.
`AMarkedRankThatCannotReachItsPool` demands that the error is held back, where it demanded that writes were.

**Not done.** The mark in the node's memory, which the agent reports with a death, now only fails a pool whose rank has ended before it could share anything. It could be deleted, and such a pool would then end well.
