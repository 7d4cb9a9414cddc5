# Open: drained machines that were frozen together vouch for each other

**Found by** the author of the first try at [fellows](frozen_machines_vouch_for_each_other.md).

**How it shows.** Two machines of six are drained, and then frozen with their clocks until they are expelled. The others unseal a segment, put 42 and fence. The two wake, and reach each other before the job.
Their ranks get 0 from the cache, with `FERRY_OK`. Those ranks have been reported as failed by then.

**Cause.** A node that shares no served shard with another machine has no fellow, and takes the word of any other machine. By the code, that also goes for a node whose shards are all being repaired, or have all failed over.
And a node answers anybody who has no fellow in its own view, even if the older view of the one that asks still has one.

An independent test showed that it takes no drain. It froze a machine, and its mirror's machine 4 s later, after the failover: `open.machines_frozen_in_turn_vouch_for_each_other`.

**What failed.** The question said whether its sender has fellows, and then only one of those answered. That script still gave old bytes in 4 runs of 4.
Probably the first machine learns of its failover from the second, and so has no fellow either; that was not traced.

**Left to try.** Whoever answers a node without fellows could first ask a fellow of its own. With the event log's word alone, such a node would make about eight sealed gets a second, and none while the log is away.

**Test.** [`open.frozen_drained_machines_vouch_for_each_other`](../../tests/open/frozen_drained_machines_vouch_for_each_other.sh), which is expected to fail.
