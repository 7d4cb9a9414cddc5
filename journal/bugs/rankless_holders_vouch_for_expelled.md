# Holders without a living rank vouched for an expelled node

**Found by** an independent test of [the rule that all holders of a shard vouch](frozen_drained_machines_vouch_for_each_other.md), which had caused it. `9c759a98` reads the old bytes too.

**How it showed.** The ranks of two machines died, and their nodes lived on. Those two and a third were frozen with their clocks. Only the third was expelled, since the two were the last holders of a shard.
The rest unsealed a segment, put 42 and flushed. The three woke and reached each other first, and the expelled rank got 0 with `FERRY_OK`, in 4 runs of 4.

**Cause.** The rule took "still in the job" for "has heard of the expulsion before an unsealing ends". But a round waits only for the nodes of the ranks that it counts.

**Fix.** Once a node has failed, an unsealing also asks each mirrored shard whose primary had no rank in that round (`lib/collectives/absent_holders.h`). A shard has heard of a failure by the time that it answers a node which knows.

| Option that lost | Why |
|---|---|
| Ask every shard, as a group's round does | That is 33 million questions at 4,096 ranks, after each failure |
| A node without ranks vouches only for its own shards' holders | Drained nodes would lose those panels, and would have to know which to avoid |
| Ask only if a node has failed since the seal | This was built first. The same test then sealed the sealed segment again after the expulsion, as a retry does, and read the old bytes |
| Do it in every round that reports a lost node | Only an unsealing makes sealed bytes old, and all collectives would wait for such holders |

**Test.** `stories.rankless_holders_vouch_for_expelled`.

**Cost.** Such an unsealing takes a round trip for each of those shards. It waits while both holders of one are silent, and `FERRY_GIVE_UP` does not end that wait.

**Attack.** An independent test tried a barrier before the unsealing and a group's segment, and both waited. A second seal of the sealed segment hid the failure, in 3 runs of 3, which is mended. After that, ten more scenes gave no old bytes: a drained reader, only the mirror without a rank, zones, wide mirrors, two crashes and machines frozen in turn. Python and newcomers were only read.
