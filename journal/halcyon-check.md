# How Halcyon's check stays cheap

## The problem

Halcyon compares every output element with a value computed without the library. At the target size that is 15 million
blocks in each array and 4,096 ranks, and a 60-second iteration at 2 million operations a second has 40 million tasks.
Three obvious ways do not reach that size. The costs here are arithmetic, from the timings in the last section.

| Way | Cost at the target |
|---|---|
| A table of cumulative weights and two shuffles of the blocks on each rank | 240 MB per rank |
| Ranks note what they added to each block, and reduce the notes | 360 MB per rank in a collective, through the library under test; a dead rank's notes are gone |
| Every rank replays all tasks and keeps those that hit its own blocks | 125 ns × 40 million = 5 s on every rank, and it grows with the job |

## What it does

**Three numbers describe an output block.** Element i of an input block is `u + v·x[i]`, where `u` and `v` come from
a hash of the seed and the block, and `x` is a seeded shuffle of 8,192 whole numbers. A product of two blocks is a
quadratic in `x[i]`, and so is any sum of products. The checker adds up coefficients, not blocks. With more than two
gets, a task multiplies them in pairs and sums the products, which keeps the degree at two.

**A task's output block can be run backwards.** A keyed Feistel permutation sends task t to one of T evenly spaced
points on the cumulative Zipf distribution, and a second one scatters popularity over the blocks. So the tasks that
wrote to a block are an interval of points, and the inverse permutations name them. The whole job visits each task once,
with no communication, and any survivor can check a dead rank's blocks. The sampling of outputs is therefore
stratified: each block gets its expected number of tasks, to within one, in random order. Inputs are drawn independently.

**The sampler is in whole numbers.** Rejection-inversion needs no table, but a draw that may be rejected cannot be run
backwards, and with a floating-point inverse the two directions can disagree at a boundary. Instead, the 256 most
popular blocks have their own weights and later ones share a weight in bands under 1% wide: 1,705 bands for 15 million
blocks, each block within 0.4% of its true share.

**Every contribution has an identity.** Two tasks may draw the same popular pair of inputs, and then losing one and
doubling the other would cancel. So a task adds a 30-bit signature of its number to every element of its product, in
the same loop. The signature is half an odd number and the products are whole, so no element of a contribution is 0.
The output has exact sums with a quantum of 1/2.

## What it can miss

- A lost or doubled contribution, or any part of one: nothing; every element affected is wrong.
- A loss and a duplicate in one block: only where two different quadratics meet, which is in at most two elements,
  unless the coefficients and the 30-bit signatures happen to agree.
- Misplaced elements: an output value has at most one twin in its block, unless both leading coefficients sum to 0.
- A get that returns the wrong block: if both blocks have the same `u` and `v`, one chance in 2^18.
- An iteration with so many tasks that a sum passes 2^52 cannot be checked. It ends with `FERRY_ERR_INEXACT`.

## Measured

One core of a busy 32-core Xeon, one run, with 15,360,000 blocks, 40 million tasks and Zipf(0.99). The checking times
leave out fetching the blocks.

| | |
|---|---|
| Building the sampler and the shuffle | 0.6 ms; a rank keeps 41 KB of bands and 64 KiB of `x` |
| Drawing a task's three blocks | 0.30 µs, of which the output takes 0.125 |
| Multiplying two blocks that are in the cache | 2.2 µs |
| Checking an ordinary rank's 3,750 blocks | 13 ms |
| Checking the rank that holds the hottest block, with 5.4% of all tasks | 0.55 s |

The last row grows with the number of tasks, and is 1% of the iteration here. If it ever matters, the hottest
intervals can be split among ranks.

## Not taking the library's word

The check used to ask the pool how many tasks it had handed out, so a pool that ended after one claim was verified. Now every task
is expected, unless the rank's own clock stopped the pool; then the pool's count is a claim that the elements must bear out. The
ranks also add up how many blocks they checked and how many tasks they expected, so a reduction that gives zeros is noticed too.

## On slow machines

The check got a rank's 4,096 blocks one at a time, and a get of the node's own memory waits for its mirror's word. On 64 real machines that took 80 s and more, and ended two runs at our time limit.
A machine whose shards have been evicted is worse: its ranks pull their own blocks back through the link that was too slow.

| Option | Verdict |
|---|---|
| Keep 16 gets under way (`d2393e67`) | It spares the round trips, but an evicted machine still fetches 4 GiB, and more at once. Taken back |
| Seal the output firmly, or open it with `ferry_access_begin` | The same, and the second needs a copy of 4 GiB there |
| Deal all blocks by a pool | No tail, but the whole terabyte crosses the network: 20 s at best, and longer from a slow holder |
| **Own blocks in gets that double while they are quick, for 10 s. The ranks that have finished then share what is left** | Chosen. A calm job has the same collectives as before |

With 10 ms of delay on the rig and 64 MiB a rank, it took 0.45 s for 10.9; no rank was slow there, so that is the larger gets alone. At the full size half of the machines had finished after 1.3 s and the last after 9.3.
In the second iteration some ranks were behind after 10 s, and the others finished their blocks in 2.6 s more. The release's check, on the same machines, took over 90 s.

## Printing once

The lowest survivor prints the last line and then sets a mirrored flag. If it dies before printing, the next one
prints. If it dies in the round trip between the two steps, the same line appears twice. Output and memory cannot change
in one step, and the other order would lose the line instead.
