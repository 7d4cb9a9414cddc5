# Warned machines handed nothing to a drained node

**How it showed.** A tester of the operator's tools found it. Of three machines one was drained. The other two were warned, and switched off ten
seconds later. All memory was lost, though the one that stayed had room for it.

**Cause.** A move never went to a vacating node, whether that was drained, slow or leaving (core/conductor/moves.cpp).

**Fix.** If no other node will do, a leaving mirror is replaced by one that is only drained or slow (`View::may_relieve`). Such a node is also a
better primary than one that is leaving.

**Test.** `Expelling.AWarnedNodeEmptiesItselfIntoADrainedOneIfNoOtherWillDo` and `Expelling.TwoWarnedNodesLeaveEveryShardWithTheDrainedOneThatStays`.

**Cost.** The view takes a `move` that it used to refuse, so all machines of a job need the fix. A drained node may come to serve shards again.

**Attack.** A tester who did not write it reran the script, and then drained and warned one or two of three or four machines, with one or
two nodes each, while the ranks wrote, fenced and read back. In some jobs a drained machine was paused or lost power just after the warning.
No fenced word was lost. Both new tests fail without the fix, for every seed, and pass on two cores.
