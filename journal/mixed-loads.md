# Loads that mix everything, a bound on a lane's turn, and a stricter audit of losses

## The problem

A separate review found wrong bytes and lost data in code that had passed a million seeds of the simulator and thousands of real
faults. The checks could not have seen them.

- Each word took one kind of write, since that is how a write keeps an identity in the bytes. The wrong bytes needed a 32-bit
  atomic and then a 64-bit sum on one word, while its block was being copied.
- A simulated shard was usually 512 bytes, and a turn of a lane took no simulated time, however much it did.
- The audit asked the view who held a shard. When the view forgot a whole copy, so did the audit. And once any shard had gone
  without a mirror, the stories of repairs excused every loss.

## Judging words on which everything meets

| Option | Why not, or why |
|---|---|
| Only compare the two copies at the end | It stays, and finds the bug soonest. But a wrong copy that has served is copied, and then both agree. |
| Give each rank its own words, and a private copy | Exact and cheap, but two ranks never meet in a word. **The history check does this,** since it has millions of calls and no common clock. |
| Replay the primary's log | It would take the word of the code under test for the order. |
| **Search for an order, word by word** | **The simulator does this.** Atomicity is per element, so each 8-byte word can be judged alone. |

The search tries first the order in which operations ended, and so seldom turns back. It gives up after 5,000 dead ends, and the
campaign prints how often: 46 words of 237 million in 20,000 seeds.

A rank could once read its own writes before they were durable, and this load avoided that get. That was
[a bug](bugs/own_write_seen_then_reordered.md), and the load now makes it.

## Counting work

Time would make a seed pass on one machine and fail on the next, and counters in the core would count only the loops that
somebody had thought of. So the simulator links its own copy of `core/lane`, `core/replication` and the heap, compiled with
`-fsanitize-coverage=trace-pc`. A basic block is one unit. So are 16 bytes that are copied, set, compared, sent, reserved or given
back. Every campaign fails at 2 million units in one turn.

The longest turn was 1.5 million in 35,000 mixed seeds of the rebuilt repair, and 0.82 million in pools. On the old code it reached
80 million. Counting costs a third: 2,000 ordinary seeds took 12.0 and 12.7 CPU-seconds, against 9.0 and 9.5.

The seed with that longest turn had a lane take thousands of log entries at once, which had piled up behind a fault. A simulated lane
takes all that has arrived, so such a backlog could one day pass the bound with no loop in the core to blame.

`--pools` seed 1,039,147 then did pass it, with 2.2 million, and a loop was to blame. A lane took the windows of two repairs, 2 MiB in all,
and each chunk cost a unit for every byte, where a copy should cost one for 16. GCC 12 turns `std::ranges::copy` from constant bytes
into a loop, and not into `memmove`. A release build vectorises that loop, but the metered copy cannot. With `memcpy` the seed's
longest turn is 0.33 million, and `sim.work` holds a chunk to its due. We did not measure real repairs again.

We first guessed that the simulator should stop at the transport's 512 KiB for each connection and turn. That would have hidden the loop, and
the budget does not bound this work anyway: a chunk of zeros has no payload, and a packed one may have little. What bounds it is each repair's
window, times the repairs that reach one lane. So the simulator stays stricter than the transport.

It does not count the inside of the arithmetic, of checksums or of hashes, and under the sanitizers it counts no blocks. Shards reach
only 5 MiB, so it finds work that grows faster than its input, and would miss a single pass over a whole shard.

## Losses

`last_copies` looks at the copies and at the ranks' ops, and not at what the view remembers. A node that had a whole copy when the
shard last had two remains enough until somebody writes or tries to. `one_crash` adds that with no silence one crash loses nothing,
however full the nodes are and whichever ranks have died.

## What they find in the old code

The simulator's loads were built against the sources of `d9f0e9b`, and run in one process from five first seeds, 10,000 apart, on a
busy machine. No scenario was written for any defect, though the loads were written knowing them. The audit of last copies was turned
off for the other rows, since it ends runs early.

| Defect | Found by | Seeds until the first | Seconds |
|---|---|--:|--:|
| Half a word is wrong | The copies differ, or the search fails | 169, 3, 186, 68, 19 | 0.1 to 4.2 |
| The same | The search alone | 924, 351, 186, 252, 107 | 1.8 to 23 |
| Atomics make a lane crawl | The bound | 66, 38, 626, 58, 89 | 0.9 to 14 |
| A death in an access, and one crash | `one_crash` | 497, none in 3,000, 1,799, 810, 1,610 | 12 to 42 |
| A silence and one crash, though a whole copy lives | `last_copies` | 1, 36, 31, 10, 56 | up to 1.0 |

To see that the first three rows are those defects, the line that closed half a word of a gap in a mirror was taken out of an earlier
form of this campaign. Wrong bytes fell from 30 seeds in 8,000 to one, in a merge, which has the same line. The longest turn fell to
4.4 million. `last_copies` also fails 35 of the older campaign's first 3,000 seeds, so those losses had been happening all along.

The history check, with its usual random faults and the old binaries, found the wrong half word in the second of six jobs, 34 s after
it began. It was a 32-bit compare-and-swap and then a sum. The other five jobs passed, so this is a far blunter tool.

## What they found in the new code

No wrong byte and no long turn, in 35,000 mixed seeds, and in 223 faults of the history check. The audit of last copies found that a pause of 1.1 leases on full nodes still had an equal copy
forgotten, which [last-copies](last-copies.md) describes.

It also found two losses that it now excuses, since the design cannot avoid them:

- Once a new mirror has joined, writes are confirmed with no word to the event log. If that repair breaks off, nobody knows that there
  were none, and the old copy no longer counts by itself. This was 29 of 6,000 mixed seeds at first, with the defect above. All that were read had a second
  crash, or a second silence before the crash. The cure would be an event before the first write of every repair.
  That excuse was too wide: [a review](reviews.md#a-copy-that-is-being-made-afresh) found two avoidable losses behind it. It now holds
  only if the new mirror's node has failed too.
- After a failure, even a get may make a primary give up a dormant copy, which could bring back a write of the failed.

## What went wrong

- **The check's first mixed load found nothing** in 89 faults. Its memory was nearly all zeros, so an old or empty copy held the right
  bytes by chance. It now adds to all of its words now and then, which makes old copies wrong and covers nothing up.
- **Merges were rare:** 467 of 3.9 million operations were issued during one. Some ranks now seek out shards that are being copied, and
  some crashes wait for a repair. About one seed in ten has a merge.
- **The simulator had been refusing memory by accident.** Its spare memory was the largest integer, and the heap adds its shelf to
  that. So a node that had shelved an old copy declined new ones. The trace of one of the losses above showed it.
