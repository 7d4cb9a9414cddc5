# A pool's tallies took the room that a repair needed

**How it showed.** K11. A shard that would just have fitted on another node had one copy for as long as a pool was open.

**Cause.** A pool took a sixteenth of what each node had left, whatever the sizes of the shards.

**Fix.** It takes only so much that as many copies of each shard fit as before. It still takes its minimum of two tasks for each rank,
and a phase's partial sums have room of their own in the model's formula.

**Test.** `Room.APoolLeavesTheRoomThatARepairNeeds`.

**Cost.** On nearly full nodes fewer threads can hold a task at once.

**Attack.** A reviewer who did not write it only read the fix, and found nothing beyond the limits that it names and groups' segments,
which it does not count.
