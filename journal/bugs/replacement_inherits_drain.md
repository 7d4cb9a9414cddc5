# A new machine inherited the drain of the one that it replaced

**How it showed.** An independent test of the operator's tools drained a machine, ended it and started another. That one never served or
mirrored anything.

**Cause.** The reasons to hold no roles were kept by the node's number. Only `leaving` ended with an agent.

**Fix.** A claim clears them all. An order about another node names that node's term, so one that lands late does not strike the successor.

**What lost.** To clear them with each agent. `--restart-agents` would then put memory back on the failing machine that had been drained for
just that.

**Test.** `tests/stories/replacement_inherits_drain.sh`.

**Cost.** A drained machine that is started again with `--rejoin` must be drained again.
