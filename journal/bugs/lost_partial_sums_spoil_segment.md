# Lost partial sums spoilt their whole segment (K14)

**How it showed.** Both holders of one rank's memory crashed in a phase. Every part of the segment then gave `FERRY_ERR_LOST`, also
blocks that the phase had never touched, and whose two copies were alive.

**Cause.** Only the lost set's own keys said which blocks it had sums for.

**Fix.** A rank that takes a slot first marks the block at its home, and waits until that is durable. The fold goes on with the sets that
are whole. Only the marked blocks of the others are lost, and each call checks the bytes that it touches against those.

A hot block is still lost if its set is, even if only other nodes had sums for it. Fenced terms that both crashed nodes held are gone,
and the block's earlier value is withheld with them, since it would pass for the sum.

**Test.** `Phase.LostPartialSumsSpoilNoOtherBlock`.

**Cost.** Taking a slot waits for one atomic at the block's home, and can time out there. Each rank has 16 KiB more in a phase's hidden
segment. Speed was not measured.

**Attack.** A reviewer who did not write it ran 60 phases and pools with one or two nodes crashing at a random moment, in half of them while
one rank ran out of heap in the end. No block had a wrong sum, and all survivors had the same status. But that rank could lose the whole
segment: see [lost_blocks_without_heap](lost_blocks_without_heap.md).
