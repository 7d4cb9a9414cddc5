# A newcomer that was stopped at the door hung its job

**Found by** an independent check of histories. A newcomer on a restarted node was stopped in `ferry_init`, was admitted, and was waited for without end. The release kills no stopped rank.

**Cause.** A rank tells its agent how long it may be stopped only after its welcome. Until then the limit was 0, which meant none.

**Fix.** The agent begins with the limit of its own settings, and 0 has no meaning of its own.

**Cost.** None.

A rank that is stopped before it connects has [a page of its own](rank_stopped_before_init.md).

**Test.** `tests/stories/stopped_newcomer_hangs_job.sh`.

**Attack, by an independent test.** Read the change and reran its story; no find.
