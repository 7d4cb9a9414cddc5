# Not promised: with FERRY_PHASE_EXACT=on, a sum is rounded though it would have stayed in range

**How it showed.** An exact float held 1 - 2^24. In a phase, a rank on another node added two terms just below 2^24. No order of those
leaves the range, but the sum was off by one, and the end gave `FERRY_ERR_INEXACT`. Without partial sums it was right.

**Cause.** A partial sum lacks its block's value, and the block lacks the partial sum's terms. Either can leave the range alone.

**Fix.** Exact sums of floating-point numbers get no partial sums, unless the program asks with `FERRY_PHASE_EXACT=on`, and so vouches for
their range. Halcyon does. Integers wrap round and relaxed sums have no range, so those collect as before.

Other ways fail, or mend only a part. Beginning a partial sum as a copy of its block was [taken back](partial_sum_begins_at_stale_copy.md). A wider range
for partial sums, or a budget for each rank, mends the partial sum but not the block: if that holds 2^53 - 1, and -5 goes to a partial sum,
then a later 4 is rounded in the block itself.

With the setting, each rank now has that budget (`lib/partial_sums/range_shares.h`): the sizes of its terms in one partial sum may come to
its share of half the range, and further terms go to the block. So no partial sum is ever rounded, and the case above is mended. A sum is exact
if no order of its terms leaves the range, or if it stays within half the range in the order that they had. Partial sums of whole quanta, as
integers, would mend no more, and cannot be packed.

What is left is the case of the -5 and the 4: a sum beyond half the range, which only the order of its terms keeps inside. The rank that adds
the 4 cannot know that the -5 is elsewhere, and any budget above zero leaves such a case. Without the setting it is right.

**Test.** `InPhase.AnExactSumThatStaysInRangeIsNotRounded` has both cases. The jobs that tested exact partial sums now ask for them.
`InPhase.AnExactSumIsNotRoundedIfNoOrderOfItsTermsLeavesTheRange` and `InPhase.AnExactSumIsNotRoundedWhileItStaysWithinHalfTheRange` test the budget.
With the setting the last case remains, and [`bounds.exact_phase_warns_if_it_rounds`](../../tests/bounds/exact_phase_warns_if_it_rounds.sh) asserts that every rank is warned.

**Checked again.** The block must hold 2^24 + 3 for a while, and a float cannot. To divert nothing from a block that is beyond half its range does not
help: it may hold 0 when the -5 is diverted, and be given 2^24 - 1 and 4 afterwards. To refuse the 4 would lose a term that the program has fenced. What is left is
to keep the rounding's error somewhere, mirrored, in room that no write can be refused, which is the second copy below. The setting is the
program's word that no such sum occurs, and a broken word is never silent.

**Cost.** Without the setting, a hot block of exact sums loads its home as it would outside a phase. That was measured
[earlier](../hot-blocks-at-scale.md) as 278 against 346 thousand operations a second on 64 machines, and the gap grows with the job.
With the setting, a rank reads once more each exact term that may go to a partial sum, and large terms load the block's home, as
Halcyon's do with `--full-precision`. Without that option, its speed on three nodes of a busy machine stayed within the noise.

**Attack.** A reviewer who did not write it looked for a way to do without the setting, on paper, and found none that is safe. The block
itself needs more bits for the length of the phase. Spare patterns of a float cannot hold them, since a put may have left any pattern in an
element. Sums that wrap round would be nonsense after a real overflow. A second, wider copy of every block would do, at twice the memory.
Halcyon checks each element, so it would notice a rounded sum. Some fault tests had lost their partial sums to the new default, and
`faults.exact_partial_sums` runs them that way again. `behaviour.direct_exact_sums` runs the default in the shape of
`behaviour.partial_sums`, and packed.

A reviewer who did not write the budget ran 240 phases whose terms cross the whole range. They had all four types, real and imaginary scales, rows and
pieces that overlap, and quanta from the smallest denormal to nearly the largest. All were exact, where without the budget more than a quarter were rounded.
Forty random jobs with pools on three nodes, with stops and kills, had the right sums too.
