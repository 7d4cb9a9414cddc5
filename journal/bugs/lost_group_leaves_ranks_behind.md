# Open: a group that lies in lost memory takes one rank out of a Python `alloc` alone

**How it showed.** What stayed of [lost_argument_leaves_ranks_behind](lost_argument_leaves_ranks_behind.md). Rank 0 passed a view of lost
memory as `group=`, caught `Lost`, and went on to its next `alloc` in that group. Rank 1 took that for its first, with no error. So a put
into what rank 0 called the second segment landed in rank 1's first.

**Cause.** For other lost arguments the rank enters a call that is refused on all who take part. Here it cannot read who they are.

**Fix.** None. Two ways were thought through, and not built. A refused collective of the whole job would hold the rank until those outside
the group enter one, and would then take the place of theirs. Passing a malformed set, as a C program might, does not help either: by
`ferry.h` the rank's next call in that group still counts as the right one. A program avoids the bug by reading the group first, and passing a list.

**Test.** [`open.lost_group_leaves_ranks_behind`](../../tests/open/lost_group_leaves_ranks_behind.sh), which is expected to fail.
