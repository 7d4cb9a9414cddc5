# Pools that run ahead of their fences

**The problem.** When one machine of eight fell silent, a quarter of the shards waited for a lease and a repair. But every rank soon met one of
them, and stopped at its next fence. So the whole job lost 2.4 s. Healthy fences took about 60 ms at the 99th percentile, in which a rank asked for nothing.

**What `ferry_tasks_run_ahead` does.** A thread that has run a task to its end leaves it *open* in its cell, and claims with another. The cell is
used again once the task's writes are durable. To all other ranks an open task is one that is still running, so nothing about failures changed.

Each step below was needed. The figures are of the first row of the table further down, one run each. We found where ranks stood by printing
a backtrace from every wait that had lasted 400 ms.

| Step | Work lost, s | Of 28 ranks, still stopped | Where |
|---|--:|--:|---|
| A fence after each claim | 2.37 | all | In the fence |
| Open tasks, and a backlog for shards that lag | 2.37 | all | 20 behind a write to a partial sum, since writes to one target keep their order across shards. The rest in the search for a partial sum. |
| A task's accumulates and its claims pass those. No search begins while any shard lags (c0106f08). | 1.84 | 12 | In searches that began before the rank had seen anything lag |
| **A search waits 50 ms, and a later accumulate takes it up** | 1.66 | 2 | |

We had expected the second row to do nearly all, and it did nothing. The order that the third gives up cannot be seen, since nobody reads
an output while its pool is open. The fourth replaced a guess by something that cannot be wrong.

## Choices

| Question | Chosen | What lost, and why |
|---|---|---|
| When is a task closed? | When its own accumulates are durable, and all other writes that the rank had made by its end | In order, like a fence. One stuck write would keep every later task open. At 256 machines seven in eight need not be. |
| What of a task's puts? | They keep it open too | Only the outputs. A pool without outputs runs each task's puts at least once, and must go on doing so. |
| Where do writes for a silent shard wait? | In the task's own backlog, with their receipts, in at most four times `FERRY_STAGING` of borrowed memory | More bounce buffers: gets share those. The deferred writes: every later call for that target would wait for them. |
| When does a shard lag? | If the view says that it waits, or a write to it has outlasted a whole task | The view alone, which knows nothing for the first lease. |
| Does a repeat run ahead? | No | A task that kills its rank would take the same innocent ones with it three times. |
| Claim tasks in advance, for when the counter's shard is in repair? | No | A rank would need seconds' worth in hand, and the end of every pool would be that uneven. Not built. |

## Measured

```sh
scripts/rig --mbit 500 --ranks-per-node 4 --set FERRY_EXPEL=9s --set FERRY_SHED=off --at 8:cut:5 \
  -- halcyon --prefetch 15 --mib-per-rank 32 --seconds 16 --run-ahead 128
```

Eight machines, each with 512 MiB of copies. Medians of three runs, with the worst in brackets; first with fences, then running ahead. Each pair ran side by
side, but the second by turns, on a host of 32 cores whose load was 21 to 67. All were verified.

| | Work lost, s | Longest stall, s | Repaired after, s | Healthy operations/s |
|---|--:|--:|--:|--:|
| Zipf | 2.47 (2.53) → **1.24 (1.25)** | 2.8 → 1.6 | 2.8 → 4.5 | 14,700 → 16,000 |
| Zipf, 2 ranks of 64 MiB, `--compute-us 6000` | 3.39 (3.41) → **1.09 (1.18)** | 3.6 → 1.5 | 3.6 → 4.6 | 7,410 → 7,540 |
| Uniform | 2.45 (2.48) → 2.47 (2.51) | 2.7 → 1.0 | 2.7 → 8.5 | 7,920 → 8,420 |
| Zipf, uneven links | 2.97 (3.20) → 3.09 (3.28) | 3.4 → 2.5 (6.9) | 3.4 → 9.1 | 11,900 → 12,600 |
| Zipf, the counter's machine is lost | 3.65 (4.29) → 2.84 (3.24) | 4.4 → 3.2 | 2.8 → 2.9 (6.3) | 15,100 → 16,100 |

**The goal was 1.5 s, and only the first two rows meet it.** The healthy rate is 6 to 9% higher where links are the limit.

- Halcyon fills its links, and the lost copies take all seven of them for 1.23 s. So no rank that goes on can win that back. What it can win is the lease.
- **Repairs take up to three times as long,** because the job no longer leaves them the links. For that long some memory has one copy.
  A second crash in that time can lose it.
- Every claim is a write to the counter's shard. If that is among those in repair, as in two losses of N, all ranks stop as before.

## How it is checked

The backlog has since given way to [held writes and parking](parking.md), and the model to `model/parking.pml`. Until then `model/ahead.pml` held in 242,463 states, and failed without each of four safeguards. From seed 3,000,000 on, `ferry-sim --pools` runs ahead by 1, 3 or 64
tasks. It catches `open_task_loses_cell` at seed 3000077, but missed `piece_passes_backlog` in 1,500 seeds, so that has a story of its own.
`tests/faults/pool_ahead.cpp` shows the depth, the budget and a crash with 30 open tasks on real processes.
