# Merging rounded an exact sum that stayed in its range

**How it showed.** An exact float held -12,000,000, and a rank added 11,000,001 and 11,000,002. Shared memory gave 10,000,003. The agent gave
10,000,004, and `FERRY_ERR_INEXACT`.

**Cause.** `Stream::merge` added the waiting terms to each other, and only warned if that left the range.

**Fix.** Such a merge is taken back, and the two writes go one after the other. A merge therefore never rounds, and has no warning to carry.

**Test.** `OnEveryPath.TermsThatWouldLeaveTheRangeAreNotMerged`. `InexactPool.WarnsOfAMergedSum` waited for a merge that rounds. It is now
`WarnsOfASumWhoseTermsWaitToBeMerged`, with terms of which some can merge and some cannot, and it demands the same warning.

**Cost.** One more copy of the waiting sum for each merge of exact terms.

**Attack.** A reviewer who did not write it read how a refused merge keeps each rank's order, and found no fault. They added
random terms that take floats, doubles and complex numbers to the edge of the range in a phase, packed and not. Partial sums [have
the same mistake](partial_sum_leaves_range_alone.md). Merging did not.
