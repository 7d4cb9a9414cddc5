# A node whose clock had stood still answered a get with old bytes (K20)

**Found by** an independent test of pauses.

**How it showed.** A node was paused for 3 s together with its clock. Another rank put a word into its memory, and fenced. On
waking, the node's own rank got the old word.

**Cause.** A primary answered gets while its own clock said that its lease held.

No fix can keep a get that sends no message. Take two runs. In one the node is never frozen. In the other it is frozen with all
its clocks, its mirror takes over, and a put is fenced. Until a message arrives, the node's memory and clocks are the same in
both. So a get that waits for no message gives the same bytes in both, and they are wrong in the second.

**Fix.** A lease from another machine counts for no get (`Primary::doubts_clock`). The primary appends an empty mark to its log,
and answers once the mirror has acknowledged it, which a mirror that has taken over does not. At first only
`FERRY_TRUST_CLOCK=off` did that, and the default was called a bound. Reading that path again showed four gaps in it:

- **A lone copy** beside a dormant one went by its clock. It now holds each answer until it has a lease, from the event log or
  the dormant copy's node, that it asked for after it read the bytes. That needs only the order of two readings of the clock.
- **Sealed gets** were exempt. But a deposed node can wake and take part in a sealing before it has heard of the failover. A rank
  now reads its node's copy only if that was the primary in the seal's view, as a mirror's copy had always needed.
- **"No such segment"** was said without asking, though a deposed copy may have missed an allocation.
- **Direct accesses** worked on a copy, which doubles the memory of a program that opens its whole part. They now ask once, with
  a get of one byte, and work in place. That get must go through the agent: over the rank's own socket the new primary might
  answer it, while the old gate is still open.

The nodes of one machine have one clock, and freeze together. Between them leases still count, unless `FERRY_TRUST_CLOCK` is off.
With `on`, all leases count.

**Options that lost.** A second clock would pass the story, whose stand-in stops only one, and help no frozen machine. Distrust
within a machine too would cost every such job what the table shows, against a fault that takes a preloaded library.

**Cost.** Gets of 8 unsealed bytes, in µs, in three runs by turns. Two nodes of two ranks shared a machine with a load of 27, and
the setting stood in for a second machine. A real link adds its round trip.

| Memory | Trusting the clock | Asking the mirror |
|---|---|---|
| On the rank's node | 0.08, 0.07, 0.08 | 33, 32, 29 |
| On the other node | 21, 19, 19 | 50, 52, 42 |

Halcyon reads sealed memory, and lost at most 2%. Gets now wait as soon as the mirror is silent, and not only once its lease has
run out. A get from a lone copy waits for up to a quarter of a lease.

**Tests.** [`stories.stale_get_after_frozen_clock`](../../tests/stories/stale_get_after_frozen_clock.sh) has three machines and
the defaults, and [`stories.frozen_clock_is_not_trusted`](../../tests/stories/frozen_clock_is_not_trusted.sh) one machine and the
setting. There are also `FrozenClock.*` and `sim.doubted_clocks*` in the simulator, where 26,000 seeds passed, and
`behaviour.doubted_clocks`. The second and third gaps have no test of their own.

## An expelled rank read sealed bytes

A machine is frozen until it is expelled, and the others unseal and write. On waking, its ranks get the sealed bytes until their
node hears anything, or for a lease. They have been reported as failed by then, and nothing that they write appears.
[`stories.expelled_frozen_rank_reads_sealed_bytes`](../../tests/stories/expelled_frozen_rank_reads_sealed_bytes.sh) showed it.

We built the fix that the argument above leaves: each sealed get, even a hit in the cache, first asked the mirror of the rank's own
shard. The script then passed. Halcyon on 4 nodes of 2 ranks fell from 166, 207 and 119 thousand operations a second to 108, 87 and
60. It was dropped because every sealed get then waits for one particular node, and [the model](../../docs/model.md#order) promises
that it waits for no lease when a holder is silent. A fix that keeps both must take the word of whichever answers first, the event
log or any node without which there is no unsealing, and let one answer serve all gets that wait.

**Verdict** of an independent reader. The attempt was real, and the argument holds: no get without a message can be right here. But the
last sentence describes a fix that nobody has built. It would cost every sealed get a round trip, so this is a choice, and no proof.
It [has been built since](expelled_frozen_rank_reads_sealed_bytes.md).

## The attack on the fix

**Attack.** An independent test froze one of three machines with its clock, 20 times for 0.3 to 2.2 s. The gaps were from 0 to 2.5 s, so
as to meet repairs and moves home. Ranks checked each get, access and wait against the fenced puts, and took a mutex. None saw old
bytes. With `FERRY_TRUST_CLOCK=on` two did in 11 freezes, so the check can see them, and with `off` none in 8. Nor did any in 28 freezes
amid 3,500 sealings. Gets kept going with the event log stopped, and after one of two nodes was killed. Sealed gets waited 150 ms for a
silent holder, as before. It found [a wait that polled for too long](signal_ends_a_spinning_wait.md). The cost for a lone copy is steep:
while one of two machines is silent, a rank that waits for each get makes about four a second.
