# A pool vouched for a wrong sum, after a rank had shared a bad value and died

**How it showed.** It was a listed limit, which an independent test of pools reproduced: a task passed over a failed get, kept the result
for its neighbours by a pointer or in a file, and was killed. The sum was 0 for 50.

**Cause.** [A mark](../errors-in-tasks.md) was in private memory until the rank's [next write](marked_rank_leaves_wrong_input.md).

**Fix.** The mark lies in the node's memory, and the agent reports it in the event of the rank's death. That needs no heap, no room and no
other node. The failing call also records it in the ledger before it returns, so that it outlives the node. That wait goes by the call's own
clock.

**What lost.** The ledger alone: the likeliest errors are a lack of heap and a silent node, and just then the record may fail too. To hold
the error back until the ledger has it: a call must fail within its timeout. So one case is left. The rank cannot reach the ledger, shares
its value by a file with another node, and its whole node is then lost or expelled. Only ending the process would prevent that.

**Test.** `tests/stories/pool_ends_well_with_wrong_shared_value.sh`, and `FailsItsPoolThoughItsRankThenDies` in
`tests/faults/task_errors.cpp`, with and without heap.

**Cost.** A watched C rank that exits at an error now fails a pool that the others could have finished. Such a program looks at statuses,
and should call `ferry_tasks_unwatch`. Fortran's calls without `stat` stop the program, so they no longer mark. A rank's first failure takes
one more round trip.

**Attack.** An independent test failed a call while the counter's agent was paused, and then killed the rank, or its node. It also let a
rank exit at an error, watched and unwatched. Each pool ended as documented, and no mark reached the next two. A call that fails at once
takes one timeout if the counter is paused. The case that is left looks to the survivors just like a plain crash of the node, so no rule of
theirs can mend it.

## The case that is left

`open.unheard_rank_leaves_wrong_file` shows it: the rank's agent is stopped, its get times out, and its node is killed once the file is written.

**An attempt.** A failed call ended its process whenever the ledger had not taken the mark, as one of [an expelled rank](lost_node_leaves_wrong_file.md) does. The script then passed.
But `stories.task_get_outlasts_timeout` failed: a mere pause of the other of two nodes ended a healthy rank, which would have looked at its status. Without `--survive` that ends the job and its memory. It was dropped.

**Why no rule mends it.** Take a rank whose node is cut off from all others and from the log, but not from a shared disk. When its call's timeout is over, it cannot tell whether the cut will heal. It has three choices:

| The call | Breaks |
|---|---|
| Goes on waiting | An operation to an unreachable target fails within its timeout |
| Ends the process | A cut that is shorter than `FERRY_EXPEL` fails no rank |
| Returns its error | Nothing, unless the program passes over that and shares what it makes of it outside ferry |

After the third, the survivors have seen exactly what they see of a node that crashed during the call, and that must not fail their pool.
With no `FERRY_TIMEOUT` set, a task's call repeats itself for `FERRY_GIVE_UP` first.
