# A pool took the room that the repair of a group's segment needed

**How it showed.** K11's rest. Three nodes had room to mirror a group's segment again after one crash, but not while a pool was open. The
memory then had one copy until the pool ended.

**Cause.** Each rank worked out the sizes of all shards from the whole job's segments. It cannot know those of groups that it is not in.

**Fix.** The ranks tell each other. Each gives the size of its own shard, and of the copies that its node holds (`Ledger::measure_shards`).

**Test.** `Room.APoolLeavesTheRoomThatTheRepairOfAGroupsSegmentNeeds`.

**Cost.** Two more rounds as a pool begins, one of them with 8 bytes for each rank. Not measured.

**Attack.** A reviewer who did not write it read the change, and ran its test under both sanitizers. They found no fault.
