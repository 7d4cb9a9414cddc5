# Both copies stayed on one machine

**How it showed.** A mirror had gone to its primary's machine for want of another. It stayed there, and that machine's crash lost the
shard.

**Cause.** A mirror moved only to the shard's home or its first buddy. If that was dead, nothing separated the two.

**Fix.** A primary whose mirror is on its own machine invites any node of another that has room.

**Test.** `Room.AMirrorLeavesItsPrimarysMachineThoughItsFirstNodeIsDead`. The simulator's audit demands it at the end of every run.

**Cost.** One more copying of such a shard, during which it serves.

**Attack.** A reviewer who did not write it read the fix and the choice of mirrors, and ran its reproducer again. Nothing was found.
