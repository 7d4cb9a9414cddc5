# Open: task refused for another target

**How it showed.** A task has added to a node that is paused. Some hundred accumulates later, one into the rank's own memory gives
FERRY_ERR_UNREACHABLE, though both of its holders are healthy. Errors are for unreachable targets.

**Cause.** Attempt::move_window waits for all of the rank's earlier writes, whatever their targets.

**Fix.** None yet. The script says what is known.

**Test.** [`open.task_refused_for_another_target`](../../tests/open/task_refused_for_another_target.sh), which is expected to fail.
