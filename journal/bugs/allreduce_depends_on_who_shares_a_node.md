# A floating-point allreduce depended on which ranks shared a node

**Found by** an independent test of the clients.

**How it showed.** Four ranks summed 1e16, 1, -1e16 and 1. On one node and on four they got 1, and on two nodes 0. That breaks the
third promise. In `libarmci` so did products, and minima and maxima of NaNs or of zeros with both signs.

**Cause.** The agents' tree, the slices of long vectors and `libarmci` all combine the ranks of a node first.

**Fix.** Those now add only integers, for which grouping does not matter (`base/data/orderless_sum.h`). A maximum finds each
element's largest exponent. Each rank writes its term in fixed point on that scale, a sum adds the digits, and the total is rounded
once. If a rank fails between the two, the call starts again, so not even its exponent counts. The example now gives 2, which is exact.
The slow way of long vectors gives the same bits as the fast one, which it did not before.

`libarmci` adds in the same way. Its first rank multiplies in the order of the ranks, and extremes are taken of integer keys.

**Options that lost.**

- *A fixed binary tree over the ranks' numbers.* A node must then send one partial sum for each whole subtree that it has. With ranks
  dealt to nodes in turn that is one for each rank, so messages have no bound. It would also have to be built three times.
- *Gathering all terms* takes memory that grows with the job.
- *An exact accumulator* needs one round only, but about 400 bytes for each double.
- *Two digits and a sticky bit* round two terms rightly. But 1e300, -1e300 and 1 would give about 1e275, which no order of additions
  does. With 54 bits below the largest term and no sticky bit they give 0, and two terms still give just what `+` does.

**Cost.** Two rounds in place of one, and 28 bytes for a double. On two nodes of two ranks, in three runs by turns, at a load of 27:

| Doubles | Before | After |
|---|---|---|
| 1 | 35, 39, 34 µs | 84, 115, 92 µs |
| 1,000,000 | 13, 13, 11 ms | 49, 59, 55 ms |

**Tests.** [`stories.allreduce_depends_on_who_shares_a_node`](../../tests/stories/allreduce_depends_on_who_shares_a_node.sh),
[`stories.armci_reduction_depends_on_who_shares_a_node`](../../tests/stories/armci_reduction_depends_on_who_shares_a_node.sh), and
`behaviour.Orderless*` for the arithmetic.

**Attack.** An independent test compared the sums with fractions: any exponents, ties, subnormals, infinities, NaN and signed zeros, in
complex and long vectors, in a group, and with little memory. The 0 for 1e300, -1e300 and 1 was a step back from the release's 1, and
[has been mended](allreduce_loses_small_terms.md). After that, 50 ranks that died at random moments of long sums each counted wholly or
not at all, and one rank's lack of memory changed no value
([`stories.float_sum_outlives_a_death`](../../tests/stories/float_sum_outlives_a_death.sh)).
