# A write during a pause gave up the paused node's copy

**How it showed.** K2. On two nodes or full ones, a pause, one write and one crash lost all that had been fenced. K9 is the same after
a second pause. In K10 a large part whose copy had been given up never found room again.

**Cause.** The first write to a shard without a mirror made its primary forget the dormant copy.

**Fix.** Such a shard holds back all writes until the silent node is back or expelled (`Placement::holds_writes`). The event that
forgot a copy is gone, so a part keeps its room. K8 went with it: only the old primary can be ahead now, never both copies.

**Test.** `Holders.AWriteWaitsForThePausedNodeSoThatOneCrashLosesNothing`, `AWriteOfTheSilentNodeItselfCostsNoCopy`,
`TwoCopiesNeverEachHaveAWriteOfTheirOwn`, and `Pause.OfOneOfTwoNodesHoldsWritesBackSoThatTheOthersCrashLosesNothing`. The simulator's
stories of one crash no longer excuse a loss after a silence.

**Cost.** On two nodes or full ones, writes stand still for the whole pause, or for `FERRY_EXPEL` after a crash that nobody reports. So
do gets that follow a write from the same node.

**Attack.** A reviewer who did not write it ran a pool with default settings through a pause of 14 s, on two nodes and on three full
ones, and through a crash at its end on two. With [pause_fails_call_of_task](pause_fails_call_of_task.md) mended, every sum was right.
Leaving out the tail of a rejoin fails five scenarios. No loss was found.
