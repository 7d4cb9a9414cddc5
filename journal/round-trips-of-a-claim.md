# What a claim waits for on real machines

**The problem.** With the design for uneven machines, sixteen real ones still used only 41 to 63% of their links. A rank's claim, gets, sums and fence follow each other, and each took tens of milliseconds where
an idle round trip takes 2 to 7. [The runs](where-time-goes.md#the-design-for-uneven-machines-on-sixteen-and-64) showed three things that the rig had not.

All figures are of 16 virtual machines with one node of 16 ranks each, and every run verified. Their hosts take up to two thirds of a machine's cores, so equal runs differ by a fifth or more.

## A pool on large nodes parked nothing

With 32 MiB a rank, a machine parked 1 to 10 MB/s. With the frozen job's 256 MiB it parked **nothing, in three runs of three, even through a loss.** So the main job had never had that part of the design.

A pool may not take room that a repair needs. The rule kept every further copy that fitted, up to 32, and gave the pool the remainder of that division. That is anything from nothing to 10 MiB on each node,
and the pool takes the least that any node offers. By the code, the tallies were at their minimum too. The rig's shards are so small that 32 always fit.

A node now keeps room for three times its share of a lost machine's copies. If it has room for as many as it holds, which the loss of a zone can bring, it keeps all that. The pool's sixteenth still bounds the rest.
Parking had also been charged for all the tallies that the node offered, 5 MB a copy at the full size, where they take 0.2.

| A machine with 16 GiB is destroyed; one run each, on other machines | Before | After |
|---|--:|--:|
| The longest stall, s | 3.5 | **2.6** |
| The slowest 1% of fences after the loss, s | 1.03 | **0.12** |
| The job's worst second, of its rate before | 1% | **50%** |

Before [the window of a slow node's gets](bugs/slow_node_floods_its_own_link.md) was mended, such a run had a get of 10 s.

## A sum waited while its block got a slot

Accumulates took 12 to 15% of the ranks' time, which we had put down to waiting for room. It was the search for a partial sum's slot: a get, a swap, a mark at the block's home, and another swap.
That is five round trips, and every rank had to look into every set by itself. At the full size a node has 1,024 slots, and a rank makes only about 1,500 sums in 20 s.

In a pool the sum now goes home, and later sums go on with the search. One look reads 16 sets. A sum still waits among a rank's first 16, when all ranks meet at the hottest blocks, and if its node has seen the block seven times.

| By turns, 10 s each | Waiting | Going on |
|---|---|---|
| Operations/s a machine | 6,182; 6,653; 8,501 | 7,532; 7,010; 8,245 |
| Accumulates' share of the time | 14.6; 14.6; 12.1% | 4.1; 3.7; 3.5% |
| Their slowest 1%, ms | 36; 32; 21 | 3.3; 3.0; 2.1 |

So it gains 22, 5 and −3%, and 5% in a pair on other machines. Most of the time that is spared goes to the queues of the slowest links.

## The counter was on whichever machines came first

Claims took 17 to 37% of the time. In the run in which the host took half of machine 0, the typical claim took 72 ms, and the job made 2,234 operations/s a machine, between runs of 3,054 and 4,882.

| Option | Verdict |
|---|---|
| Claim the next task while this one runs | It would hide the whole wait. But a death would then cost two tasks a thread, and could repeat one that had finished. Both are promised not to happen |
| Claim beside the fence | The record that the last task is finished must still follow the fence, and that is the round trip |
| Move the counter during the pool | Each move stops every rank, and a shard that never goes home is a new rule for moves. Not built |
| **Begin it with the rank whose two holders have waited least** | Built. Pongs carry those waits already. On healthy networks the lowest rank still wins |

With half of each core of machine 0 taken by another program, the first rank gave 8,439, 8,105 and 6,991, and the choice 8,641, 8,415 and 8,394. That is within the noise but for the last pair,
and typical claims were hardly quicker: 25, 26 and 32 ms against 23, 25 and 20. **It is an insurance against a machine that is sick from the start.** One that falls sick later keeps the counter until it is evicted,
and in one run that cost a third of the rate for 8 s.

**The counter may be the next limit.** One idle machine answered 42,000 claims a second from 256 connections, with half of its tunnel's processor time. Two million operations a second are just that many.
Among 64 machines the typical claim took 30 ms, and among 16 about 19.

## What gained nothing

Percent of the rate, by lot within one run, in epochs of 2 s. The commit `042acbe9` has the switches. It was rebased after it ran.

| | 16 machines | Another 16 | 64 |
|---|--:|--:|--:|
| The window of gets shrinks only if 13 of the last 16 answers were late | −1.1 ± 1.0 | −5 ± 5 | −2.4 ± 1.3 |
| It stays at 6 MiB | −0.5 ± 0.8 | +3 ± 4 | −1.2 ± 1.1 |
| Sums are parked after half the time | +1.2 ± 0.9 | −10 ± 4 | −0.3 ± 1.4 |

We had expected the window to be the limit, since slow holders shrink it. It is not: a machine sent the same 190 MB/s whatever we did, and the rate rose only as the cache grew warm.

In single runs, two lanes made 5,661 and four 5,115, and evicting at 2.5 times the usual wait 5,675, between two runs of the defaults with 4,734 and 5,978.
Busy loops of idle priority on every core, which spare the host's wake-ups, left the links as they were.
