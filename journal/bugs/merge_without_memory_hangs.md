# A merge into a node without memory never ended

**How it showed.** A new mirror ran out of memory halfway. The paused holder came back, but could neither mirror nor take over.

**Cause.** The half-made copy stayed on record, and the whole one counted only after a merge into it.

**Fix.** Nothing is confirmed during a repair, so a copy that fails is simply dropped. Merges are gone; see
[fence_ok_with_one_copy](fence_ok_with_one_copy.md).

**Test.** `Room.ACopyThatFailsForMemoryLeavesThePausedNodeItsPlace`, which fails on fb4f3ef. Also
`Background.TheOldCopyOutlastsTheNewMirrorsPause`, and the simulator's faults in repairs, which take a node's memory away and
no longer excuse a shard that went on alone.

**Cost.** None beyond that of waiting for repairs.

**Attack.** A reviewer who did not write it wrote its scenario, with a shortage that lasts through the pause and the crash, and ran it
on 20 seeds. The paused node's copy served each time.
