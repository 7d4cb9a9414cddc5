# An agent's queues ignored how little its machine had to spare

**How it showed.** K38's rest. With `FERRY_MEMORY=4MiB`, eight ranks wrote to a node whose mirror was paused, and its agent took several times
that much of private memory. Where a machine has no more, the kernel kills.

**Cause.** Logs and windows shrank under a ulimit, but neither with `FERRY_MEMORY`, nor with what the machine or its control group had free.

**Fix.** They are sized by both (`NodeFile::room_for_queues`), so the logs take about an eighth of the smaller, or of the
[least that an agent needs](tight_limit_stalls_agent.md). The nodes of a machine share half of what it has free, the slack included that segments
must leave. Lanes that have work look again four times a second, so the bounds follow as segments and programs fill the machine.

So does the backlog of a copy that a drain is making, now that [writers keep to its pace](busy_small_node_is_never_drained.md).

The queues are not charged to `FERRY_MEMORY` itself, which says what segments may take. [Bounce buffers](bounce_buffers_overfill_machine.md)
stop growing on a full machine. If the program uses up the rest, [a rank is killed and not its agent](kernel_kills_agent_first.md).

**Test.** `AnAgent.KeepsItsQueuesSmallInANodeWithLittleMemory` and `InAControlGroup.ThatIsSmallQueuesAreSmall` and `ThatFillsUpQueuesShrink`. Those are only
shown a control group. No real one was tried.

**Cost.** Smaller windows where `FERRY_MEMORY` is below 512 MiB for each rank, or where the machine has less than 1 GiB free for each. Not measured.

**Attack.** A reviewer who did not write the part about `FERRY_MEMORY` showed six nodes of eight ranks a control group of 1 GiB, whose slack is
96 MiB. In a pause one agent took 117 MiB. Now it takes 7.

Another reviewer had the group seem full and empty by turns, every 0.3 s, while Halcyon ran through a drain, a pause and a crash. Nothing stalled for
good, and its check passed.
