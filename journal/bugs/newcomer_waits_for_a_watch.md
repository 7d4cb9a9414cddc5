# A restarted node waited for a share of a lease, in two ways

**Found by** `faults.Parking.IsDeliveredByANewcomerBeforeItParksItself`, which failed once in a full run, and 3 times in 779 more, sixteen at once. Its lease is ten minutes, so whatever waits for a share of one hangs.
With every failure's output kept, it turned out to fail in three ways. Two cost the product time, and one was the test's own. None gave a wrong answer. The release has both of the product's.

## The first ping was lost

The rank was admitted, and stayed in `ferry_init`. `Agent::let_ranks_in` waits for an exit watch on each partner, and that begins at the partner's pong.

We had guessed that the pong came too early. There was none. A new agent pings its partners as soon as it has read of its own joining. A partner that had not read that far finished the handshake, and then hung up (`Links::adopt`).
A lane asks again after a reset. A conductor does not, and its next ping was a quarter of a lease away. Until then it also had no lease from that partner.

A trace showed two such refusals in the one failure of 638 runs. Then we held the joining back from one node for 300 ms:

| Node that hears late | Before | With `733666ec` | Now |
|---|---|---|---|
| 0, 2, 3 or 5, the partners | 12 of 12 hang | 0 of 39 | 0 of 37 |
| 4, which is none | 0 of 8 | 0 of 9 | 0 of 10 |

**Fix.** A conductor keeps such a call unread until its view has the caller, or shows that it has failed. It keeps one for each node. To the protocol that is a slow network.

**Options that lost.**
- `733666ec` dialled the watches without a pong. It let the rank in, but the ping and the lease were still lost.
- Pinging again after a reset needs a back-off of its own, and more calls to machines that are down.

**Tests.** `EarlyCalls` in `tests/links/links_test.cpp`.

## The joining wiped out the proof that the old agent had gone

With that mended, one run in 1,610, forty to sixty at once on five cores, never admitted the rank. A rank gets no seat while its shard is orphaned.

A mirror takes over without waiting for its lease once `node_gone` is in the log. But the next agent's joining cleared that mark, and a `node_gone` that came after the joining was void.
The agent starts a second after the death. So a mirror that was a second late, or a rank that took a second to die, cost a whole lease.

**Fix.** The mark is cleared when the next agent fails, and `node_gone` counts for the last agent that has failed, even if another is live. That one has no part in the orphaned shards.

**Tests.** `faults.RestartBeforeTakeover` forces each order, and both hung before. `ProofThatANodeHasGone` shows that no proof counts for a later agent.

**What is inferred.** The failed run had no trace of events, and 1,772 traced runs did not fail so. Its output fits: no call came early, the rank died after its agent, and no admission followed.

## The test read the pid file too soon

One of those 1,772 threw `array index 0 is out of range`. A thread of the launcher writes the pid file, and a rank can be at work before that.
`Cluster::note_return` waited while the file named a dead process, but under a new agent it names none. Now it waits for that too.

Three of 2,783 runs with `733666ec` had failed "in another way", and their output is lost. That change touched neither of the last two causes, and together they have about that rate.

## Afterwards

No failure in 3,054 runs of the test on five cores, half of them sixteen at once and half sixty, nor in 607 of each `RestartBeforeTakeover`. All of `sim.*` passes.
