# Newcomers took a pool that the dead had stopped for a whole one

**How it showed.** An independent check of recorded histories replaced every rank of a stopped pool after its first meeting. It ended well,
with 9 tasks of 100, and no living process knew of a stop.

**Cause.** A newcomer that comes after a meeting may claim nothing. That was done by the flag of `ferry_tasks_stop`, which also excuses the
tasks that were never begun.

**Fix.** It has a flag of its own. The pool then ends with `FERRY_ERR_TASK`, as documented.

**What lost.** To let it claim the rest. Its predecessor's cells have been shared out, so it might have none.

**Test.** `tests/stories/newcomers_take_stopped_pool_for_whole.sh`.

**Cost.** None.
