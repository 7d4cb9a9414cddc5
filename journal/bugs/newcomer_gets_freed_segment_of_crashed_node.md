# A freed segment came back as a lost one

**Found by** an independent test of [the first fix](newcomer_gets_freed_segment.md).

**How it showed.** A group freed its unmirrored segment, and its node crashed. Its newcomer got that segment, which gave `FERRY_ERR_LOST`, and not the id 0.

**Cause.** Only the parts themselves knew of the free, and they had gone.

**Fix.** The entry point's record, which is mirrored and [now always there](../lives.md), has a word for each group's segment. Members that free one put its id there, and each writer carries those words over.

**What lost.** The id 0 for every segment whose parts are all lost, which would hide a true loss. A mirrored part as a tombstone, which would keep the slot from the group's next segment.

**Test.** `stories.newcomer_gets_freed_segment_of_crashed_node`.

**Cost.** Such a free waits for one put. While any group has an unmirrored segment, an entry point takes two more gets on one rank.
