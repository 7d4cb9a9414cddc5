# Lost partial sums spoilt blocks that they were not for

**How it showed.** K14's rest. In a phase, two nodes crashed that held no part of a segment, and had never added to it. But a block that
another node had partial sums for was lost, with its value from before the phase, and the segment could never be saved again. So was any
block of a rank that had failed before the phase.

**Cause.** A block's mark said only that some node had sums for it. A rank that had failed had no marks at all.

**Fix.** The mark counts the block's slots. If some node's set is lost, the fold goes on with the other nodes' slots. It takes each block
that still has as many as its mark says, and then clears the mark. Blocks of ranks without marks get no slots.

A block whose own partial sum has lost both copies stays lost, as any memory does that loses both. What its home holds is neither the
value from before the phase nor the sum, so to give it out would be a wrong answer. Two cases are still judged on the safe side:
blocks 256 MiB apart share a mark, and a slot whose taker died just after marking it counts as lost.

**Test.** `Phase.LostPartialSumsSpoilNoBlockThatOnlyOtherNodesHadSumsFor` and `Phase.LostPartialSumsSpoilNoBlockOfARankThatHadFailedBefore`.

**Cost.** Taking a slot needs one more round trip. Hot blocks of a rank that failed before the phase load their home. Not measured.

**Attack.** A reviewer who did not write it crashed two neighbours of seven nodes at a random moment of the end, in 40 jobs, some unmirrored
and some after a rank's death. Each block was either exact or lost, all survivors agreed on which and on the status, and no block was lost
unless it lay on those nodes or the first of them had added to it.
