# A pool forgot a lost write when the rank that had found it died

**How it showed.** An independent check of recorded histories. The fence after a task found its put lost, the task was recorded as finished,
and the rank died in the next. Nobody got `FERRY_ERR_LOST`.

**Cause.** The loss was kept for the pool's end in that process alone.

**Fix.** It goes into the ledger before the task leaves its cell, as an inexact sum does.

**Test.** `tests/stories/pool_forgets_loss_when_its_finder_dies.sh`.

**Cost.** One put, for a rank that meets a loss.
