# A dead group's segments were lost if the others swapped theirs

**Found by** an independent test of [groups that outlive their members](group_segment_outlives_its_members.md).

**How it showed.** Each rank swapped two buffers in each step. A newcomer got the id 0 for both, though they were whole.

**Cause.** An orphaned segment lost its index for good at the survivors' first change there. After an odd number of swaps, nobody knows whether the program wants the buffer by its role or by its identity.

**Fix.** After an even number both readings agree. So the orphan remembers a survivor's segment that had the same index, and gets the index back when that has it again.
Entry points at which that witness has just moved elsewhere open no door.

**What lost.** Applying the survivors' permutation, or none: each is a wrong answer for some program. Keeping the door shut until the order is back, however long: a program that swaps once and then waits for its newcomer would hang. That newcomer still gets the id 0.

**Test.** `stories.swapped_group_segments_out_of_reach`, with rings of two and three.

**Cost.** Any newcomer may wait for one turn of the ring. If two groups died at different points of it, the one whose order is not back gets the id 0.

**What is left** is shown by `open.two_groups_die_in_a_swap`.
