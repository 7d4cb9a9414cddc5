# A newcomer was given a segment that its group had freed

**How it showed.** An independent test had a group free its segment after an entry point, and then killed all members. Their newcomers got its
handle, and `FERRY_ERR_BOUNDS` from every use. Before [such segments were kept](group_segment_outlives_its_members.md), they had got the id 0,
and made another.

**Cause.** The job knows a dead group's segments only as they were at its last entry point.

**Fix.** A newcomer that inherits such a segment asks for one byte of each part. If any is gone, it gets the id 0. All members' newcomers find
the same, since nothing of the dead can land any more.

**What lost.** To have the survivors ask: every rank would wait for it, even if no newcomer ever came.

**Test.** `tests/stories/newcomer_gets_freed_segment.sh`.

**Cost.** One get for each member in `ferry_catch_up`, only after a whole group has died. What a free that was cut short has left stays allocated.

**Attack.** An independent test let the group make another segment before it died, and crashed a member's node. Both held for mirrored memory.
But if every part that has bytes is unmirrored and lost, nothing tells that it was freed. The newcomer gets the segment, and `FERRY_ERR_LOST` from it,
where `9c759a98` gave the id 0. That was [mended later](newcomer_gets_freed_segment_of_crashed_node.md).
