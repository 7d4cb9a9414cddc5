# A partial sum was rounded though its target would have stayed in range

**How it showed.** An exact float held 1 - 2^24. In a phase, a rank on another node added two terms just below 2^24. No order of those
leaves the range, but the sum was off by one, and the end gave `FERRY_ERR_INEXACT`. Without partial sums it was right.

**Cause.** A partial sum lacks its block's value, and the block lacks the partial sum's terms. Either can leave the range alone.

**Fix.** Exact sums of floating-point numbers get no partial sums, unless the program asks with `FERRY_PHASE_EXACT=on`, and so vouches that
any of its terms may be left out. Halcyon does. Integers wrap round and relaxed sums have no range, so those collect as before.

Three other ways fail. Beginning a partial sum as a copy of its block was [taken back](partial_sum_begins_at_stale_copy.md). A wider range
for partial sums, or a budget for each rank, mends the partial sum but not the block: if that holds 2^53 - 1, and -5 goes to a partial sum,
then a later 4 is rounded in the block itself.

**Test.** `InPhase.AnExactSumThatStaysInRangeIsNotRounded` has both cases. The jobs that tested exact partial sums now ask for them.

**Cost.** Without the setting, a hot block of exact sums loads its home as it would outside a phase. That was measured
[earlier](../hot-blocks-at-scale.md) as 278 against 346 thousand operations a second on 64 machines, and the gap grows with the job.
