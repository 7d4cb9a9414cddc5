# The room for bounce buffers was kept from repairs and pools

**How it showed.** By reading, and then in a job that was shown a control group. With enough free for new mirrors, but less than its ranks'
bounce buffers might take, a crash left memory with one copy. A pool could be refused there too, which ends a job like Halcyon halfway.
For 4,096 ranks on a machine of 125 GiB, that began with 45 GiB still free.

**Cause.** [That room](bounce_buffers_overfill_machine.md) was subtracted in one place, for whoever asked. But
[the model](../../docs/model.md#room-for-mirrors) promises new mirrors what the machine has free.

**Fix.** Copies may take it, since buffers that overfill a machine [cost a rank](kernel_kills_agent_first.md), and a missing copy may cost
fenced data. The exception is a pause: that is what fills the buffers, and the paused node's copy still counts. So the room stays closed while
some silent node has a copy on record and no shard lacks its second. The small segments of pools and phases may always take it.

The program's own segments still leave it, since that refusal comes before any harm. Halcyon's run of 256 × 16 on one machine has 4 GiB of
arrays, mirrors included, and needs about 30 GiB in all. So by arithmetic it starts where about 76 GiB is available of 125, and 34 was enough before.
A smaller `FERRY_STAGING` lowers that. With a machine for each node, the room is 176 MiB beside 16 GiB of arrays.

**Test.** `InAControlGroup.RepairsAndPoolsMayTakeTheRoomOfBounceBuffers` fails without either part of the fix, and
`APauseLeavesBounceBuffersTheirRoom` without the exception. No real group was tried.

**Cost.** A flag in the protocol. Once a repair or a move has taken that room, a long pause can fill the machine. A node that has declined during a
silence offers the room only after the expulsion, so writes may be `FERRY_ERR_UNPROTECTED` until that repair has ended.

**Attack.** A reviewer who did not write it ran four nodes of eight ranks in such a group. Three crashes in turn, a crash after an expulsion, a crash
during a pause and crashes after one lost nothing, and the sums of phases were right. But [a loss of power counts as a pause](silent_node_keeps_room_from_repairs.md),
so a second failure before the expulsion can still lose memory. That is open.
