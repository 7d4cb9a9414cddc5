# Open: a silent node keeps the room of bounce buffers from repairs

**How it showed.** Four nodes of eight ranks were shown a control group with enough free for new mirrors, but less than their bounce buffers might
take. One node fell silent for good, and a second crashed 8 s later. The memory of five ranks was lost. Before
[that room](bounce_buffers_overfill_machine.md) was kept, the same job lost nothing.

**Cause.** [Copies may not take the room during a silence](room_for_buffers_refuses_repairs.md), since a pause fills the buffers. A loss of power looks
the same until `FERRY_EXPEL` has passed. So for that long the machine acts as one without room for mirrors. A crash meanwhile opens the room, but a
node that has declined offers it only five leases later (by reading). A further crash 4 s after the first lost memory, and one 12 s after did not.

**Fix.** None was tried. Opening the room would bring the older bug back, in which a single pause makes the kernel kill, while this one needs two failures.
Both would go if buffers stopped growing on a full machine. A smaller `FERRY_STAGING` narrows the range of free memory in which it can happen.

**Test.** [`open.silent_node_keeps_room_from_repairs`](../../tests/open/silent_node_keeps_room_from_repairs.sh), which is expected to fail.
