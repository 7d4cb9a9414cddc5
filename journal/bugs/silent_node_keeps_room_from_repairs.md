# A silent node kept the room of bounce buffers from repairs

**How it showed.** Four nodes of eight ranks were shown a control group with enough free for new mirrors, but less than their bounce buffers might
take. One node fell silent for good, and a second crashed 8 s later. The memory of five ranks was lost. Before
[that room](bounce_buffers_overfill_machine.md) was kept, the same job lost nothing.

**Cause.** [Copies could not take the room during a silence](room_for_buffers_refuses_repairs.md), since a pause fills the buffers. A loss of power looks
the same until `FERRY_EXPEL` has passed. So for that long the machine acted as one without room for mirrors.

**Fix.** The room is no longer kept, and its flag has left the protocol. Buffers stop growing on a full machine instead. While there is room they
still take it as it comes, so they can get ahead of a repair. They leave it about 4 MiB for each rank.

**Test.** `InAControlGroup.MemoryOfASilentNodeGetsNewMirrors`, in `limits`.

**Cost.** That of [buffers that stop growing](bounce_buffers_overfill_machine.md).

**Attack.** A reviewer who did not write it ran the script that first showed it, which now loses nothing, and read the removal for what was left of the room.
