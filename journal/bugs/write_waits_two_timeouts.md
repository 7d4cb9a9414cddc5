# A write waited for two timeouts

**How it showed.** K45. A node is paused. An atomic on its unmirrored memory fails only after almost twice FERRY_TIMEOUT, if the rank has
just put into its mirrored memory.

**Cause.** PieceWriter::wait_for_other_shard waits for the failover that completes the put, and then a new clock starts.

**Fix.** A call has one clock (`lib/node/silence.h`). Each of its waits begins with the longest silence that the call has sat through, unless
the shard that it waits for is the one that ended that. This covers the waits for another thread, a lock, the other shard, room and the answer.
Each keeps an eighth of the timeout, so that a healthy shard is not blamed at once. Collectives and `ferry_tasks_next` are as they were.

**Test.** `OneClock.ForAnAtomicBehindAWriteThatAFailoverCompletes`.

**Cost.** A call that meets two long delays in turn now times out where it might have succeeded. Speed was not measured.

**Attack.** A reviewer who did not write it read the change, and ran its test. See also [what the check found](half_failed_node_outwaits_timeout.md).
