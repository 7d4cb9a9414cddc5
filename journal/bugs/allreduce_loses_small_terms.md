# A floating-point sum lost small terms beside large ones that cancel

**Found by** an independent test of [the sums in fixed point](allreduce_depends_on_who_shares_a_node.md), which had brought it. No release has it.

**How it showed.** Ranks summed 1e300, -1e300 and 1, and got 0. With 1e20, -1e20 and 0.1 they got 0.0999999999994543. The last release
gave 1 and 0.1. `libarmci` had the same fault.

**Cause.** Each term was cut 54 bits below the last bit of the largest. That is harmless unless the large terms cancel.

**Fix.** The result is now always the exact sum, rounded once. The sum of the digits also counts the terms that were cut, which bounds
the error. If both ends of that bound round to the same number, that is the result. Otherwise the element is added again, in digits
that span the whole type. All ranks have the same totals, so they agree on those elements without a message.

**Options that lost.** More guard bits only move the limit. The full width for every element takes 400 bytes for each double, in
place of 28. Going down window by window could take 20 rounds.

**Cost.** The count took the place of 22 guard bits, so ordinary sums send what they did. A million doubles on two nodes of two ranks,
in ms, three calls each on a busy machine:

| Terms | The last release | Cut | Exact |
|---|---|---|---|
| Normally distributed | 57, 24, 31 | 153, 75, 84 | 156, 88, 84 |
| 1e300, -1e300, 1 and 0 in every element | 21, 19, 19 | 52, 77, 69, and wrong | 610, 599, 568 |

**Tests.** [`stories.allreduce_loses_small_terms`](../../tests/stories/allreduce_loses_small_terms.sh) compares with sums of fractions.
[`stories.armci_reduction_depends_on_who_shares_a_node`](../../tests/stories/armci_reduction_depends_on_who_shares_a_node.sh) has the first example.
