# Drained machines that were frozen together vouched for each other

**Found by** the author of the first try at [fellows](frozen_machines_vouch_for_each_other.md). An independent test then showed that it takes no drain.

**How it showed.** Two machines of six were drained, and then frozen with their clocks until they were expelled. The others unsealed a segment, put 42 and fenced. The two woke, and reached each other before the job.
Their ranks got 0 from the cache, with `FERRY_OK`. So did the rank of a machine that was frozen 4 s before its mirror's machine. Those ranks had been reported as failed by then.

**Cause.** A node that shared no served shard with another machine had no fellow, and took the word of any other machine. And a node answered anybody who had no fellow in its own view.

**Fix.** A fellow's word was good because the two were all the holders of a shard, and the last holders are never expelled. Nothing in that needs the reader to be one of them.
So one rule replaces the fellows and their exception: a sealed get ends once all other holders of some one mirrored shard have said that they know of no later placement of it (`core/lane/vouchers.h`).
A shard gains a holder only if one of the old ones sees that. So one of those who have answered, or the reader, is still in the job, and has not heard of the reader's expulsion.
That an unsealing waits for such a node [was not true at first](rankless_holders_vouch_for_expelled.md).

A node with a mirror on another machine still asks just that one. A drained node asks two at once. After 50 ms of silence a node turns to a shard with other holders, and to the event log.

| Option that lost | Why |
|---|---|
| The question says whether its sender has fellows, and then only one of those answers | The machines that were frozen in turn still gave old bytes, in 4 runs of 4. Probably the first learnt of its failover from the second |
| Whoever answers a node without fellows first asks a fellow of its own | It adds a round trip to each such get, and needs another rule if that node has none either |
| Such a node takes only the event log's word | It would make about eight sealed gets a second, and none while the log is away |
| Ask again at once when a late node has answered after all | On slow links the questions multiplied, and some gets in the simulator took 13 ms for 8 |

**Test.** `stories.frozen_drained_machines_vouch_for_each_other` and `stories.machines_frozen_in_turn_vouch_for_each_other` fail without the fix.
The simulator's `DrainedReader` shows that one holder's word is not enough, that two take one round trip, and that no one silent node costs a lease.

**Cost.** A drained node sends two questions for one, and the question and its answer have a new format. Rates were not measured again.

A node that cannot reach all holders of any shard now goes at the event log's pace, and ends no sealed get if that is away too. Before, that was so only for a node with fellows.
It newly happens to drained machines that are cut off together. It also happens while every shard has a silent holder: if one of two zones is silent, from the failover until the first repair ends.
No fix can spare those gets. To the machines that wake, a freeze and an expulsion look just like such a cut.
In return, a node whose own mirrors are silent can now take the word of other shards' holders.

**Attack.** An independent test froze machines with their clocks while they were drained, being drained, in one zone, beside a lost shard, and three in turn. None of those gave old bytes; the code before did so in three of them. It did find [holders without a rank](rankless_holders_vouch_for_expelled.md). With drains, cuts, a lost zone of two and the log away, no sealed get stalled that had been served before, and a node whose mirror was cut while the log was away now went on.

## When every mirrored shard is lost

**Cause.** A lost shard was taken if no other could be, and its rank's home answered for it. Nothing keeps such a node in the job, so two of them could be frozen and expelled together.

**Fix.** A lost shard has no panel. A node without any panel asks the event log alone, at about eight sealed gets a second for a rank that waits for each. Only unmirrored segments are left to read then.

**Test.** The simulator's `ReaderAfterTotalLoss` drains three nodes of five, crashes the other two, and freezes two of the three. Before the fix an expelled rank read the unsealed segment under all 20 seeds, and after it under none.

## Open: holders that were given up

`ferry drain --gone` expels even the last holders of a shard. If they were only frozen with their clocks, and reach each other before anybody else, they vouch for each other. In their views that shard is whole, so the rule above does not help.
The operator may name any set of machines. So only the event log, or every node, is sure to know.

| Not built | Why |
|---|---|
| Ask only the log, always | Every job of several machines would make eight sealed gets a second |
| Ask a majority, and refuse `--gone` for one | A get would cost messages to half of the job, and an operator could not give up two machines of three |

**How it shows.** [`open.frozen_given_up_holders_vouch`](../../tests/open/frozen_given_up_holders_vouch.sh) freezes two machines of four, and gives them up. The others unseal, put 42 and fence. On waking, the two get 0 with `FERRY_OK`.
It takes two freezes, an operator who has not switched them off, and a cut. The ranks that are misled have already been reported as failed.

**Attempt: never unseal what they may have known as sealed.** The order's expulsion got a mark of its own, and the view noted when one took a last holder. An unsealing that followed a failure since the seal ran a second round,
which any rank that saw that note refused with `FERRY_ERR_STATE`. That is 15 lines. The segment stayed sealed, and nobody read old bytes. It was not kept, for two reasons.

- It stops the jobs whose operator is right. The independent check with `--seed 3 --faults 0 --first give_up_both_holders`, where both really lose power, had 528 statuses that no promise explains, and none without the change. The survivors could never write that segment again.
- It mends only a part. We had thought that sealed bytes were all that such machines get wrong. But with the change in place they still answered a plain get of their lost shard, and fenced a put into it, both with `FERRY_OK`.
  [The right to confirm](given_up_holders_confirm_lost_writes.md) runs out by the clock that was frozen. The script now looks for that fence too.

No refusal among the survivors can stop that fence, since the two hear nothing of it. To them, all of this looks like the first second of an outage of the store and of the other machines, in which healthy memory must carry on.
To stop them, every fence and get would have to wait for the log. The only other loud stop is to refuse `--gone` for last holders, which is all that it is for.

**A second reader** of that patch agrees that the bug stays listed. The two machines have the same clocks, messages and view as two healthy ones in the first moment of an outage, which must be served.
So only a word from outside the pair can stop them, and the operator may name any set that such a word could come from, short of the log or a majority.
The patch also refused the unsealing for every later seal of the job that met any failure, since its note was never cleared. Firm seals are safe here, as they never end after a failure.

The attempt is commit `6310adb2`.

**A third reader** agrees, and looked for a sign of the freeze within the pair. A jump of the time of day or a reset connection would be one, but a virtual machine that is paused with its clocks has neither until it hears from outside.
Nor does it help to make the order wait: however long the survivors wait, no time passes for the two.
