# A job could not go back to its save if only a dead rank's shard for sums was lost

**Found by** an independent test of the core at `b208ffd2`, from a lead of an earlier one.

**How it showed.** Two nodes crashed, the second while one large shard for sums was still in repair. `ferry_restore` of exact sums then gave `FERRY_ERR_LOST` on every try, though serial sums of the same sizes were restored.

**Cause.** Each living rank voted on its own shard for sums alone. That is enough for an allocation, which gives the dead no parts. A restore does, and put them into the lost shard.

**Fix.** Each rank looks at all ranks' shards for sums. If one is lost and its rank's general shard is not, the segment goes into the general ones.

**Cost.** After such a loss, new segments of exact sums are in the general shards too, and so wait for their repairs.

**Test.** `stories.restore_fails_for_lost_shard_for_sums`.
