# Short pauses that overlapped failed waiting ranks

**Found by** an independent check of histories. Nodes were paused in turn, each for half of `FERRY_EXPEL`. Ranks that waited for one that computed got `FERRY_ERR_EXPELLED`. The release passes.

**Cause.** A waiting rank had one clock for all nodes, and restarted it only when none was silent.

**Fix.** It times each node apart, and the event log too.

**Cost.** It times eight nodes at once, so that it needs no heap. The time of a ninth begins when one of those is back.

**Test.** `tests/stories/rolling_pauses_end_waiting_ranks.sh`.

**Attack, by an independent test.** Read the change and reran its story; no find.
