# Open: an agent's queues ignore how little its machine has to spare

**How it showed.** K38's rest. With `FERRY_MEMORY=4MiB`, eight ranks wrote to a node whose mirror was paused, and its agent took several times
that much of private memory. Where a machine has no more, the kernel kills, and the agent is a likely victim.

**Cause.** Logs and windows shrank under a ulimit, but not with `FERRY_MEMORY`.

**Fix.** They are sized by that too (`NodeFile::room_for_queues`), so the logs take about an eighth of it, or of the
[least that an agent needs](tight_limit_stalls_agent.md). They are not charged to the limit itself, which says what segments may take.

Without `FERRY_MEMORY`, segments leave a thirty-second of the machine or control group free, and 64 MiB. The queues have their usual bounds
then, and a pause under load can fill them beyond that slack. That part is open: they would have to fit into each node's share of it.

**Test.** `AnAgent.KeepsItsQueuesSmallInANodeWithLittleMemory`. The rest is
[`open.agent_memory_is_not_counted`](../../tests/open/agent_memory_is_not_counted.sh), which is expected to fail.

**Cost.** Smaller windows where `FERRY_MEMORY` is below 512 MiB for each rank. Not measured.

**Attack.** A reviewer who did not write it showed six nodes of eight ranks a control group of 1 GiB, whose slack is 96 MiB. In a pause one
agent took 117 MiB.
