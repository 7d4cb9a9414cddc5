# A newcomer refused a group's empty part

**Found by.** An independent test of the Python package. [The first fix](python_missing_part_drops_writes.md) left this case.

**How it showed.** Adding a number to a part that a member had left empty raised `BoundsError`, on a newcomer alone.

**Cause.** One rank's description stands for the segments of all groups, and that rank cannot know who was away when another group
allocated.

**Fix.** The library keeps the absent members with a group's segment. They reach a newcomer in the segment's record, which a member writes,
and Python asks for them.

**What lost.** Using the describing rank's list if it has the same segment passes the original reproducer, but helps no other group.

**Test.** `stories.python_newcomer_knows_groups_parts`.

**Cost.** Four bytes for each member of a group's segment, in each member.
