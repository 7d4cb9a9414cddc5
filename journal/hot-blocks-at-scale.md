# Hot blocks at scale: an accumulate-only phase, not a tree

## The problem

With Zipf(0.99) over 15 million blocks, the hottest draws 5.4% of all accumulates. At 2 million operations/s that is
36,000 a second, or 2,360 MB/s into one node and as much again out to its mirror. The machines carry 375 to 545 MB/s.
Each of the 256 nodes sends only 140 of those a second, so it finds little to merge until the queue is already long, and
every rank's fence waits in that queue.

## The options

1. **None:** a stream merges while the previous sum to the same range is in flight, and that is all.
2. **Phase:** between `ferry_accumulate_begin` and `ferry_accumulate_end`, each node adds up its hot blocks in mirrored
   memory of its own, and the end folds those partial sums home. Nobody may read the segment meanwhile.
3. **Tree:** merge again on the way. A relay that merges in its own volatile memory breaks exactly-once: if it dies after
   forwarding a sum, its origins send their terms again, and the home cannot tell which of them the sum held, unless every
   sum carries the stream numbers of all its terms and each origin keeps a stream per route. That is a second protocol,
   and was not built. What was built is the tree with a durable middle: the same slots, held once for each group of nodes
   (`FERRY_PHASE_POOL`). It needs the phase and its fold too.

`halcyon --hot none|phase|tree` selected them; the last commit that has the tree is acbf555.
One run each, on a shared 32-core machine, with the fold included. Bytes are
those of the agents, as multiples of the mean node's; groups were of 8, 11 and 16 nodes.

| Job | | Into the busiest node | Out of it | KiB on the wire per operation | Fence p99 |
|---|---|---|---|---|---|
| 64 × 4, 8 MiB per rank, 262,144 tasks | none | 2.17 | 2.04 | 64.7 | 116 ms |
| | **phase** | **1.09** | **1.16** | **59.1** | 42 ms |
| | tree | 1.30 | 1.33 | 65.4 | 21 ms |
| 128 × 2, 12 MiB, 262,144 | none | 3.94 | 3.70 | 68.2 | 70 ms |
| | **phase** | **1.23** | **1.27** | **63.2** | 26 ms |
| | tree | 1.23 | 1.25 | 69.1 | 52 ms |
| 256 × 2, 12 MiB, 524,288 | none | 5.12 | 5.28 | 69.1 | 747 ms |
| | **phase** | **1.28** | **1.39** | **64.8** | 516 ms |
| | tree | 1.54 | 1.66 | 70.3 | 331 ms |
| 16 × 4, 64 MiB, 131,072, uniform | none | 1.01 | 1.01 | 80.9 | 15 ms |
| | phase | 1.01 | 1.01 | 81.0 | 17 ms |

Read the bytes and not the times: other work changed the machine's speed by a factor of two from run to run, and loopback
has no link to fill. At 64 × 4 a fold took 268 ms of a 6.1 s iteration; with uniform traffic, 9 ms.

**Calculated** for 256 × 16, 15 million blocks and 2 million operations/s, with 55% of gets hitting the cache:

| MB/s into a node | Mean | Extra, on the busiest |
|---|---|---|
| none | 495 | 2,360 before merging |
| tree, groups of 16 | 495 | 147, on the holder of the hottest block in each group |
| phase, if the 512 hottest blocks (38% of accumulates) have slots | 430 | 5, for the hottest block without one |

The fold then moves at most 1,024 blocks, or 67 MB, into and out of each node: about 0.2 s after an iteration of 12.6 s.

**On 64 real machines,** with Zipf and one run each:

| | Thousand operations/s | Bytes into the busiest node, against the mean | Fence p99 |
|---|---|---|---|
| none | 278 | 1.51 | 323 ms |
| **phase** | **346** | **1.11** | 440 ms |
| tree | 235 | 1.56 | 340 ms |

The tree was slower than doing nothing, and no more even, so it was removed. The phase had the slowest fences.

## The choice

The phase. It is as even as the tree or better, and it alone also saves bytes: an accumulate into a slot crosses the wire
once, to the buddy, and not twice. A tree's only merit would be to work without a phase, and this one does not.
Even so the mean of 430 MB/s is about all that these machines carry.

## How it works

It is all in `src/lib`, on ordinary mirrored memory; the protocol did not change.

- **Slots** (`partial_layout.h`). A node has as many sets of four slots as the job has nodes, from 64 to 1,024, and fewer
  if they would outgrow its share of the segment. A block hashes to one set, the same on every node. A slot gets its memory
  when it is claimed. Jobs of fewer than `FERRY_PHASE_NODES` have none; the default was 8, a guess, and is now 2 (see the end).
- **Hotness** (`partials.cpp`). The ranks of a node count sightings in one small table that forgets. The third makes a
  block hot, and a compare-and-swap claims its slot for the rest of the phase.
- **Flushes.** A diverted write remembers its real target, so a flush of that target waits for it and gets its warnings.
- **The fold** (`fold.h`) stages each total beside a slot and then puts it home. Both steps can be repeated, and survivors
  repeat them until a round reports no new failure. Simply accumulating the partial sums home cannot be repeated, and
  nobody knows how far a dead rank got. One rank folds each set, so each node sends each slot once, to an even spread.

## What needed care

- Adding a whole slot to a block would also add zero to elements that nobody touched. That rounds what a put stored, and
  ruins integers that share the block with doubles. Skipping zeros is wrong too, where terms have cancelled. So the slots of
  exact sums start as -0, which no exact sum yields, and the fold skips those. It costs one block to the buddy per claim.
- If both copies of a set are lost, so is the knowledge of which blocks it held. The whole segment is then
  `FERRY_ERR_LOST`, where without a phase only one rank's part would be. That is the phase's price.
- Slots are never given back during a phase. A program whose hot blocks move on should end it and begin another.

The tests fail if the fold does not repeat a step, if a flush ignores diverted writes, if a lost set goes unreported, or if
slots start as +0. Each of those was tried.

## The next hot spots

- **The task counter** takes 42,000 claims a second at the target. `ferry-bench hot-counter` on 256 × 4 kept that pace
  (41,400/s) at 12.8 µs of the serving agent's CPU per claim, about half a core. Flat out it reached 72,000/s at 6.8 µs,
  and 113,000/s at 5.1 µs on 64 × 4, since a busier lane batches more. So it was left alone. The margin is a factor of a few,
  on loopback, and that lane carries blocks too: look here first if node 0 lags on real machines.
- **Filling the caches.** A node's concurrent misses share one fetch, and an empty line takes a block at its first miss. So
  a hot block leaves its home about once per node: 17 MB at 256 nodes, however hot it is. The runs above began with cold
  caches, so their "out of it" includes this.

## Later: small jobs gain too

The threshold of 8 nodes was a wrong guess. A small job has no overloaded link, but its lanes are its bottleneck, and an
accumulate into a slot costs them one hop instead of two. On a quiet 32-core EPYC, six runs each in turn, with the fold
included; medians in thousands of operations/s, and the fence's p99 in ms:

| Job | Tasks | No slots | Slots |
|---|--:|--:|--:|
| 4×4, Zipf | 400,000 | 245 (3.7) | **285** (2.4) |
| 2×8, Zipf | 200,000 | 236 (4.7) | **288** (3.0) |
| 4×4, uniform | 200,000 | 238 (1.4) | 230 (1.5) |
| 4×4, Zipf, over in 0.3 s | 20,000 | 214 (2.6) | 195 (2.6) |

So the default is now 2. It costs uniform traffic about 3%, which is within the runs' spread, and a phase too short to
repay its fold 9%. Four times as many sets gained nothing (282; commit `3bfb165`).
