# A masked array got past the check of a group

A tester of the bindings found it. It was a gap in the fix of [lost_group_leaves_ranks_behind](lost_group_leaves_ranks_behind.md), which has its cause, fix, test and attack.
