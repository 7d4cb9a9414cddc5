# A newcomer's wait missed a death that nobody had been shown

**Found by** an independent check of histories. In a pool, a newcomer's wait for any sender went on though a rank had died. The others' gave `FERRY_ERR_DEAD_RANK`. The release does the same.

**Cause.** A newcomer took every death before its admission for shown. That is so at an entry point, but a pool reports deaths only at its end.

**Fix.** The record for newcomers has the count of failures that its writer had been shown. One who joins a pool goes by that until its first collective of the whole job.

**Cost.** The record is written before `ferry_tasks_begin` returns. So a newcomer's wait in that pool can also end for a dead rank that the others had heard of only from that call, from a group or by asking.

**Test.** `tests/stories/newcomer_waits_for_any_dead_rank.sh`.

**Attack, by an independent test.** Read the change and reran its story; no find.
