# A partial sum is rounded though its target would have stayed in range (open)

**How it showed.** An exact float held 1 - 2^24. In a phase, a rank on another node added two terms just below 2^24. No order of those
leaves the range, but the sum was off by one, and the end gave `FERRY_ERR_INEXACT`. Without partial sums it was right.

**Cause.** A partial sum begins at zero. The terms alone can reach twice the range, where odd multiples of the quantum are rounded.

**Fix.** None. One was tried, and [taken back](partial_sum_begins_at_stale_copy.md): an exact partial sum began as a copy of its block.
What is left to try is to give partial sums a wider range than their targets. Counting quanta in integers would do that, but gives
nonsense instead of a rounded sum on overflow. A budget for each rank would send the hottest blocks home. Until then, a rounded sum
always comes with the warning, and `FERRY_PHASE_NODES` above the number of nodes avoids it.
