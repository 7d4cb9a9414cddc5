# Open: the check takes a rank's two shards for one memory

**Found by** `scripts/check storms --count 1 --seed 1100035 --delay-ms 2 --jitter-ms 1`, at `a403c81a`.

**How it showed.** Two nodes crashed 1.4 s apart in a storm, and one rank's general shard was lost. Its shard for sums was not.
`lost-is-final` called all 212 later reads of its exact segment violations, and `confirmed` blamed the loss on a write to that segment 19 s later.

**Why that is the rule's fault.** No read of the general shard succeeded after the loss, and no write to it after the first crash. The exact segment never gave `FERRY_ERR_LOST`, and the rules for data found its values right.
`_memory_of` in `checker/losses.py` and `checker/confirmed.py` know only mirrored and unmirrored memory. They are older than [the further shards](../../docs/internals/recovery.md#further-shards).

Seed 1100042, without delay, showed it both ways: one rank lost only its sums, and another only its general shard. There `confirmed` had not ended after seven minutes, since `_was_told` walks all calls for each write.
With that cached, it blamed a write to the shard that was left. Applied to each lost shard alone, it found nothing.

**Fix.** None yet. The two rules should follow each shard apart, but the record does not say whether a segment of sums went into a general shard. It has no test.
