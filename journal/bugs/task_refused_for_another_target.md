# A task was refused for another target

**How it showed.** A task has added to a node that is paused. Some hundred accumulates later, one into the rank's own memory gives
FERRY_ERR_UNREACHABLE, though both of its holders are healthy. Errors are for unreachable targets.

**Cause.** Attempt::move_window waits for all of the rank's earlier writes, whatever their targets.

**Fix.** The task waits for at most half a second of silence. If the window cannot move, further parts go to their homes, without partial sums.
It tries again when the task has made twice as many.

**Test.** `TaskBesideAPause.AddsToHealthyNodesWithoutAnError`.

**Cost.** After such a silence a long task does without partial sums for a while. Speed was not measured. A job of one node
[needed a fix of its own](task_refused_behind_stopped_rank.md).

**Attack.** A reviewer who did not write it ran the README's loop through long pauses on two and three nodes, with more terms than the
staging memory holds, and killed a rank whose accumulate had just been deferred. The sums were right.
