# Open: on one node, a stopped rank gets a task's other accumulates refused

**How it showed.** In a job of one node, a rank is stopped in the middle of a write. Another rank's task adds to the same word, which times out.
Its next accumulate, into its own rank's memory, gives `FERRY_ERR_UNREACHABLE`. Outside a pool that one succeeds. No sum is wrong.

**Cause.** With one node nothing is logged, and one mark says how far a task has come (`memory/shard/unlogged_tasks.h`). So its parts must apply in
order, and `Attempt::accumulate` waits for all of the rank's earlier writes, whatever their targets.

**Fix.** None yet. [With several nodes the task goes on](task_refused_for_another_target.md), since each target has a tally of its own. One node would need
a mark for each target, or a queue that keeps the later accumulates in order. Neither has been tried.

**Test.** [`open.task_refused_behind_stopped_rank`](../../tests/open/task_refused_behind_stopped_rank.sh), which is expected to fail.
