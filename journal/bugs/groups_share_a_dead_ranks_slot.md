# Two groups took the same slot of a dead rank, which cost data or its newcomers

**How it showed.** An independent check of recorded histories had one rank in two groups, of which one allocated while it was dead. Its
newcomer crashed in `ferry_catch_up`. Or it forgot one segment, and a later allocation destroyed both copies of its part there.

**Cause.** A group takes a slot that no living member uses, and a rank's table had one segment for each slot.

**Fix.** A slot of the table holds a list. The shards need none, since a rank has no part in what was allocated without it. The slot stays
in use, and its mappings stay, until all its segments are freed.

**What lost.** To avoid the slots that the last entry point had recorded for dead members. We had built that for [orphaned
groups](group_segment_outlives_its_members.md), and took it out: it misses whatever was allocated since, and groups without a common
survivor cannot agree.

**Test.** `tests/stories/group_allocation_destroys_other_groups_part.sh` and `newcomer_of_two_groups_crashes.sh`.

**Cost.** None.
