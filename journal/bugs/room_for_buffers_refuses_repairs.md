# The room for bounce buffers was kept from repairs and pools

**How it showed.** By reading, and then in a job that was shown a control group. With enough free for new mirrors, but less than its ranks'
bounce buffers might take, a crash left memory with one copy. A pool could be refused there too, which ends a job like Halcyon halfway.
For 4,096 ranks on a machine of 125 GiB, that began with 45 GiB still free.

**Cause.** [That room](bounce_buffers_overfill_machine.md) was subtracted in one place, for whoever asked. But
[the model](../../docs/faults.md#room-for-mirrors) promises new mirrors what the machine has free.

**Fix.** At first copies could take the room, except during a pause. A reviewer found that [a loss of power counts as one](silent_node_keeps_room_from_repairs.md).
Now no such room is kept from anybody, and buffers stop growing instead.

**Test.** `InAControlGroup.RepairsAndPoolsNeedNoRoomForBounceBuffers`, in `limits`. No real group was tried.

**Cost.** None of its own.

**Attack.** The change that mends this was attacked as a whole: see [its page](silent_node_keeps_room_from_repairs.md).
