# Tasks that count exactly once

**The problem.** On 16 machines, one that fell silent turned a Halcyon iteration of 19 s into one of 93 s. Nobody knew how
much of its last claim a failed rank had added, so the survivors cleared the output and ran every task again. We paid
for a mirror of the output, and then threw it away.

**The design.** Each piece of an accumulate carries a receipt, which every copy records in the step that adds the piece.
A task in doubt is run again without the pieces that have one. That idea is Ma and Krishnamoorthy's (ICS 2012), and
[the architecture](../docs/architecture.md#pools-of-tasks) has ours. It left five choices. Only the last was built both ways.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which tasks are in doubt? | The claim writes the task into the claimer's cell, in the same atomic. A failure then costs one task for each thread, and a claim is still one round trip. | Nobody records claims: all that a failed rank ever ran must be checked, so no receipt could be dropped before the end. A separate put after the claim: a death between the two loses the task, as the Spin model shows. |
| Where does a receipt travel? | In the `Action`, 24 bytes. So it reaches every op, log and mirror with no new message. A merged sum is preceded by a deposit of its other receipts, which count only once it arrives. | After the data: a 64 KiB block would take 17 pages, and the largest piece would not fit. |
| Who drops a repeated piece? | The origin, after gathering the task's receipts from every shard. | The target: a piece may have gone to a partial sum the first time, and go home the second. |
| How are receipts bounded? | For each 256 that it writes, a rank sweeps one shard, sparing the tasks that are in cells. | A low watermark: one slow or silent rank holds it down, and then every shard keeps receipts of every rank. |
| A job of one node, which logs nothing | The rank keeps its own receipts, and saves the old bytes as it adds. If it dies, the lane takes the write back. | Copying the old bytes first (as in a9c0fcd): see below. |

Unfinished tasks are run again only when the counter is exhausted. A collective there cuts off the failed ranks for
free, and the price is one task's time at the end.

Values are not part of the check that a task repeats itself, only addresses and shapes. A threaded BLAS rounds
differently from run to run, and either result is right.

## What it costs

Halcyon with its own counter against Halcyon with a pool, on an otherwise idle 32-core machine. Thousands of operations a
second: medians and ranges of six alternating runs of 2 s, before packing existed. The bytes on the wire differed by
under 1%.

| Nodes × ranks | Its own counter | A pool | Change |
|---|--:|--:|--:|
| 4 × 4 | 256 (235 to 281) | 263 (223 to 274) | +2.7% |
| 8 × 4, uniform | 97.5 (92.1 to 104.5) | 97.3 (94.6 to 100.7) | −0.3% |
| 16 × 16 | 193 (182 to 195) | 186 (177 to 193) | −3.2% |
| 1 × 16 | 1,566 (1,484 to 1,626) | 1,505 (1,433 to 1,605) | −3.9% |

The goal was under 3%, so the last two rows miss it, though the ranges of every row overlap. A pool makes three more rounds of
collectives than Halcyon did, which shows in so short a run of 256 crowded ranks; we did not measure that apart.

On one node, we first copied a piece's old bytes and then added. We guessed that this would be nearly free, since the
copy takes the cache misses that the sum would have taken. It cost 3 to 19% more CPU than a pool without receipts, in four
pairs of runs on a busy machine: the plain sum computes *while* it waits for memory, and this did one after the other.
With the old bytes saved 512 at a time inside the same loop, five such pairs differed by −5 to +2%.

With four nodes of two ranks on four busy cores, and the counter's node killed 1 s into an iteration, three runs took 3.57
to 3.74 s, against 3.17 to 3.37 s without the crash. Each ran 32 of its 16,000 tasks again, which is one claim for each
dead rank.

## How it is checked

- `ferry-sim --pools` runs the shipped claims, merges, receipts and repairs under all the simulator's faults. It catches four
  planted bugs: a repair without receipts (seed 1), a sweep that does not spare running tasks (1), a merge that drops
  receipts (6), and receipts that count before their sum (680). Its ranks follow the steps of `src/lib/tasks`, but are not
  that code, and it has no job of one node.
- `model/pool.pml` holds in 364,573 states, and fails without any one of six safeguards.
- `tests/faults/pools.cpp` kills real ranks inside a local accumulate, in a repeated run, during the fold and at random.
  Deaths inside a claim on one node are left to chance there.

## What is not done

- A pool with an unmirrored output runs no task twice. A dead node takes that output with it anyway, but a single dead rank
  need not have been fatal.
- On one node, the threads of a rank make their tasks' accumulates one at a time, since they share one record.
