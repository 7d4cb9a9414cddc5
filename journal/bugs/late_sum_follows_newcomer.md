# A dead process's sum appeared after its newcomer had caught up

**Found by** reading, in [the review of the further shards](../shards-review.md), and again by an independent test of b208ffd2.

**How it showed.** An agent stalled with a sum in its socket. The sender's node crashed and came back, and its newcomer came through the door of an
open pool. A rank beside the stalled agent then read 0, and later 1, in three runs of three.

**Cause.** Each shard shuts a failed node out by itself, once it has heard. A pool's door takes no round, so nothing had waited for that. The model
promises it for each target, but a target has two mirrored shards, and one could serve the newcomer before the other had heard.

**Fix.** If the rank's node has ever failed, `ferry_catch_up` asks every shard for sums something. It asks a general shard only if another node serves
that. To ask them all would make a newcomer wait for every long repair, and for unmirrored memory on a paused node.

**Test.** `stories.late_sum_follows_newcomer`. Both shards of its target are on the stalled node, so it demands more than the model does. A scene
with the two apart needs an eviction or full nodes as well, and was not built. So no test reaches the question to a general shard.

**A wrong scene.** With five nodes and node 1 stalled, nothing showed: the newcomer came only when the stall ended. Node 1 mirrors the record, among other things.
With eight nodes and node 6, the newcomer needs nothing of it.

**Cost.** Such a newcomer makes one request for each rank, in turn, if the job has exact or relaxed sums. Beside a paused node it waits for the failover. That was not measured at scale.
