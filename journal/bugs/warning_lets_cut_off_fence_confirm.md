# A fence with a warning confirmed writes without the right to

**Found by** an independent reading of b208ffd2, and then reproduced.

**How it showed.** Two holders had missed the log and a third node for `FERRY_EXPEL`, so an operator could have given them up. Their plain fences
rightly timed out. One that covered an inexact sum gave `FERRY_ERR_INEXACT` at once, which says that all its writes are mirrored.

**Cause.** `Flusher::flush` returned whatever its writes had met, before `wait_for_right_to_confirm`.

**Fix.** Every flush of a rank that has written mirrored memory passes that wait, whatever it has found. What it has found counts only afterwards.
Merely moving the return would have lost the warning, since a flush that times out also has its findings forgotten.

**Test.** `faults.Fence.WithAWarningAlsoNeedsTheRightToConfirm`.

**Cost.** On such a node, `FERRY_ERR_LOST` too is told only once the right is back. Until then the fence times out.
