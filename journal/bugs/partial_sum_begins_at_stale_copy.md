# A partial sum that began as a copy of its block was rounded for what the block no longer held

**How it showed.** Found by attacking a fix for [another rounded sum](partial_sum_leaves_range_alone.md). An exact double held 2^53 - 1.
In a phase its own node took all of that away, and after a barrier another node added 2. The end gave `FERRY_ERR_INEXACT`, where it had
been exact before that fix.

**Cause.** The fix began each exact partial sum as a copy of its block. The copy did not follow the terms that went elsewhere, so the
sum took a value that the program's order ruled out.

**Fix.** That fix is undone. Both bugs need sums near the edge of the range, and both warn, so the old one was not worse. No
starting value avoids both.

**Test.** `InPhase.APartialSumIsNotRoundedForWhatItsTargetOnceHeld`. The test of the undone fix went with it.

**Cost.** The old bug was open again, until it was mended another way.

**Attack.** A reviewer who did not write it compared the partial sums' code and the arithmetic with those before the undone fix. Only
[a later fix](lost_blocks_without_heap.md) differs. The case above was exact with both signs, on two to four nodes, and the old bug showed again.
