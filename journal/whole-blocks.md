# Whole blocks

**The problem.** [A repair](background-repair.md) kept what the new copy lacked as ranges of any size, and carried writes out on
those bytes all the same, trusting that they would be overwritten. A separate review found five defects in that at `d9f0e9b`, and had
three suspicions. All eight were real. Each now has a test, in `tests/sim/blocks_test.cpp` or `background_repair_test.cpp`.

| Defect | On the old code | Now |
|---|---|---|
| A 32-bit atomic made half a word true, and a 64-bit sum then carried garbage into it | A wrong word | Right |
| Two columns of small integers had the same XXH3-128 | A fenced put was undone | Right |
| Each atomic split a range, and each row of a write walked through them all (two defects: a crash, and a drain) | 10,000 atomics and a column took 12.8 s | 13 ms |
| A column waited for 64 KiB around each row, and all other requests behind it | Gets failed after 10 s | The longest took 0.18 s |
| A write populated a huge page for each row that it touched | In one turn of the lane | None |
| A column in the tail sent all its blocks before the mirror could join | 3 MiB for a write of 3 KiB | Under 8 KiB |
| Each write that a stream set aside searched all earlier ones | 32,000 took 3.6 s | 11 ms |

## The rule

A block of 4 KiB is whole or absent, and an absent one is neither read nor written. Both ends keep one bit for each block, in a set
that only shrinks. A sum is taken apart at the edges of blocks, which cut no number in two. An atomic on an absent block takes its
result from the log. So only a claim, with its two words, can carry a value from one block to another.

**The hard case of the merge.** A claim in the previous holder's tail may find its counter in a whole block, where the primary has
counted on, and its cell in an absent one. That block will arrive with the wrong task in it.

| Option | Why not |
|---|---|
| Leave that claim out | The previous holder's blocks have it, and all later writes of its stream |
| Fetch the cell's block first | It has the rest of the tail in it, which may write to that cell again |
| Copy a pool's segment before joining | Replication would have to know which segments are pools, and would be wrong for any other |
| **Keep the true word beside the absent block** | |

The word is kept only if the claim's result differs from the logged one, which can happen only in a merge. Later writes of the tail
work on it as on a whole block of 8 bytes.

## The primary's tail

The first plan was to send the tail's blocks before the join, as before but sixteen times smaller. That still costs a whole copy for
a matrix whose rows are 4 KiB long, and nothing is served meanwhile. So the new mirror is given the *writes*, and keeps them until it
is whole. In a merge the previous holder sends its filter, and the writes that it lacks are then carried out on the blocks that came
from it. That is right because it was the primary's mirror: it has a prefix of the same log, and no tail of its own.

`model/filling.pml` holds in 2,046,560 states, and fails without each of ten safeguards, two of them new. It has no claims.

## Who waits

A write whose blocks have not gone yet waits with the rest of its stream, and waiting streams take turns. Refusing the write would
have needed no queue, but its origin would then send up to 4 MiB again for each refusal. Such early blocks get small pages, so that a
column does not populate the shard. The sweep makes huge pages of them later, and counts that against its window.

## The digest

Dropping the digests would have saved about 240 lines, and a node that returns would then be sent everything. On one core of an EPYC,
for 64 KiB:

| | GB/s | |
|---|--:|---|
| XXH3-128 | 16.4 | Almost linear within 1 KiB |
| BLAKE2b | 0.60 | No quicker than the links of a cluster, so nothing is gained |
| SipHash-128 | 2.9 | |
| **Poly1305, with a new key each time** | 4.0 | |

Poly1305 needs no secret here. The key is drawn when both sets of bytes are fixed, since nothing writes to an absent block.

## A pace

We thought that atomics were slow during a repair only because of the ranges. But with those gone they still ran at 1% of their
healthy rate: each waits in the log behind 4 MiB of chunks.

A small fixed window would crawl wherever something else makes round trips long. A fixed rate suits only one speed of link. Resting
after whole windows leaves every rank that meets one waiting for all of it. So a lane's repairs send 256 KiB, and rest for three times
as long as that took, but take a step at least every 4 ms. They do so only while requests are small on average, and come within 1 ms
of an answer. Halcyon's are not small, and a program that looks at a word now and then does not count.

One rank makes fetch-and-adds on random words of a shard of 1 GiB, whose mirror is killed or stopped. Four nodes share one machine of
32 cores with other work (load 24 to 60), so the figures are rough. Each is the rate during the repair over that before it.

| The mirror | At a time | `d9f0e9b` | Blocks, no pace | With the pace | Its repair, s |
|---|--:|--:|--:|--:|--:|
| Is killed | 1 | 0.02 | 0.01 | 0.54, 0.66, 0.54 | 4.9, 3.4, 3.6 |
| | 250 | 0.08 | 0.05 | 0.45, 0.63, 0.91 | 7.6, 6.1, 4.0 |
| Is stopped | 1 | | 0.01 | 0.32, 0.31, 0.53 | 5.6, 5.1, 3.3 |
| | 250 | | 0.02 | 0.16, 0.15, 0.18 | 7.2, 7.2, 5.9 |

At a load of 70, two runs after a kill gave 0.34 to 0.40. The commit without the pace is "A copy that is being made has whole or
absent blocks, and only a write's own stream waits for them".

**The goal was a half, and after a pause it is missed.** Nearly every atomic is then the first write to its block, and sends 4 KiB
ahead of itself. We saw no way round that which keeps the merge.

**The price is a longer repair.** With no load it took 0.42 to 0.50 s, so under such atomics a shard is at risk for seven to
seventeen times as long. The least that a lane sends is 64 MB/s.

Halcyon's repairs are as they were. At 4×2 with 256 MiB, on the same busy machine, in turn:

| Seconds | `d9f0e9b` | Now |
|---|---|---|
| Repair after a kill | 1.77, 1.37, 1.61 | 3.00, 1.47, 1.33 |
| Repair after a silence | 4.22, 4.50, 4.35 | 4.44, 4.28, 4.20 |
| Longest stall in a silence | 1.09, 0.92, 1.08 | 0.88, 1.05, 0.91 |

## It did not come out shorter

We had expected it to. But these files grew from 713 lines to about 1,130. Skipping absent blocks takes more code than writing
garbage into them, and the waiting streams, the kept tail and the pace each do something that was not done before.
