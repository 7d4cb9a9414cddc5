# A rank timed out behind its neighbours' ops on other shards

**How it showed.** With no fault, 16 ranks of one machine each read 2.5 MiB from a different rank of another, over links of 20 Mbit/s. Many ranks got a timeout,
though the link was busy with their node's requests all the time.

**Cause.** An answer counted as progress only for the ops on its own shard. But the streams to all shards of a node and lane share one connection.

**Fix.** A lane notes the oldest op that each node has finished late. Four times in a lease, that counts as progress for every stream to that node which
has no older op (`Stream::on_round`). There are only so many such ops, so one that is stuck still times out. Repairs, logs for a mirror, and
sealed gets that may go to either holder can also fill a connection, and do not count.

**Test.** `Overload.AnAnswerToAnOlderOpOnAnotherShardOfTheNodeIsProgress`, and `Overload.AnAnswerToALaterOpOnAnotherShardIsNone` for the other side.

**Cost.** If a node that was answering late falls silent, a timeout can come a quarter of a lease later.

**Attack.** A reviewer who did not write it looked for a call that never times out, by reading. Only ops accepted no later than the stream's oldest
count, and each counts once, so they found none. They ran the simulator's scenarios and seeds, and wrote no new case.
