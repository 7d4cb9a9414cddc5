# An agent's queues ignored the node's limit on memory

**How it showed.** K38's rest. With `FERRY_MEMORY=4MiB`, eight ranks wrote to a node whose mirror was paused, and its agent took several times
that much of private memory. Where a machine has no more, the kernel kills, and the agent is a likely victim.

**Cause.** Logs and windows shrank under a ulimit, but not with `FERRY_MEMORY`.

**Fix.** They are sized by that too (`NodeFile::room_for_queues`), so the logs take about an eighth of it, or of the
[least that an agent needs](tight_limit_stalls_agent.md). They are not charged to the limit itself, which says what segments may take.

Without `FERRY_MEMORY`, segments leave a thirty-second of the machine or control group free, and 64 MiB. The queues have their usual bounds
then. By arithmetic, a pause under load from very many nodes could fill them beyond that slack on a full machine. That was not reproduced.

**Test.** `AnAgent.KeepsItsQueuesSmallInANodeWithLittleMemory`.

**Cost.** Smaller windows where `FERRY_MEMORY` is below 512 MiB for each rank. Not measured.
