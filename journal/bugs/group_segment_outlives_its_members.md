# A group's segment was out of reach once all its members had died

**How it showed.** It was a listed limit. An independent test of returning ranks met it with one death, of a rank that kept its state in a
group of one. The newcomer got the id 0.

**Cause.** Each entry point gathered the groups' segments afresh, from living members.

**Fix.** Every rank had the last entry point's records anyway, and now keeps those of groups without a member. The dead may have changed
things since, so: a sealed segment gets a new sealing, which no cache knows; a group's phase has no partial sums in a program that calls
`ferry_catch_up`, since nobody would know of them; and a segment keeps its index only while the survivors name the same there as before. One
that the dead had freed gives an error when it is used.

**What lost.** To keep the index in any case. A program that swaps two buffers in each step would be handed the wrong one, with no error.

**Test.** `tests/stories/group_segment_outlives_its_members.sh`.

**Cost.** In such programs, accumulates into a hot block of a group's segment all go to its primary. That has not been timed.

**Attack.** An independent test had groups seal, reseal, end a phase, free and swap just before they died. No value was stale. But [a freed
segment came back](newcomer_gets_freed_segment.md). And segments that every rank swaps [stayed out of
reach](swapped_group_segments_out_of_reach.md), as before.
