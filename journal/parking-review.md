# Trying to break parking

[Parking](parking.md) was read against the promises by somebody who had not written it, and then run under faults. Reading found three
wrong answers, each of which needs an allocation to fail. The runs found none.

## The promises, and what was tried

| Promise | Tried | Result |
|---|---|---|
| Each task counts once, or the end says that it did not | All runs below; a heap that fails in a delivery or a scatter | **Broken three times,** and mended |
| Fenced sums outlive one crash, and a finished task is not run again | The victim, its node, a zone, and the rank that delivers, in mid-delivery | Holds, unless those who deliver lack heap |
| A flush makes earlier writes visible, if they are not a task's sums | The history check, which now reads as soon as a flush returns | Holds |
| Puts, signals and mutexes keep their order behind parked sums | The history check; by reading, no ordinary write is ever held or parked | Holds |
| A newcomer joins an open pool, and nothing of its rank's earlier process appears | Newcomers that deliver; `scripts/check arrivals` | Holds |
| Without room a fence waits | `FERRY_MEMORY=64MiB` beside a slow link and a kill | Nothing was parked, and the sums were right |
| Memory is bounded | 15 s beside a tenth of a link | 52 MiB a machine early, and 56 late; 52 on even links |
| Even links park next to nothing | 6 full links of 100 Mbit/s with 2 ms of delay, on a host at load 100 | 1.1 MiB in 6 s, under 1% of the traffic |

The three bugs: [a newcomer overwrote copies](bugs/newcomer_overwrites_undelivered_copies.md), [a late delivery doubled a
sum](bugs/late_delivery_doubles_a_repeated_sum.md), and [half a scatter passed for a task](bugs/half_a_scatter_passes_for_a_task.md).
The first two have one root. A delivery that failed was taken to fail for good, as it does after two crashes, but a lack of heap passes.

A rank that lacked heap to deliver had finished tasks run again. At a meeting it now declines the survey, and the last rank that is still in the loop tries once (`stories.finished_tasks_run_again_without_heap`).
That waits for nothing, and a delivery could always be repeated by another rank. If that one lacks heap too, or a newcomer does, the tasks are still run again: `open.no_rank_has_heap_to_deliver`.

| Not built | Why |
|---|---|
| Try again for `FERRY_TIMEOUT` | All ranks would wait for what they can recompute, and for heap that nobody frees during a meeting |
| Deliver from room that the pool sets aside | A parcel is checked whole, and may be as large as `FERRY_STAGING`. Every rank of every pool would need that room, and an index of the pieces |

## The runs

**Drawn stories** (`tests/faults/pool_parking_mixed.cpp`). Six types; serial, exact and relaxed outputs in one pool; contiguous, strided,
vector and scattered sums; sums that merge, and tasks beyond their window; threads, running ahead, tasks given back, visitors, partial sums,
packing and newcomers. Every element is compared, and no finished task may come again. All of 388 stories passed. Of the first 162,
copies were delivered in 82, by a newcomer in 13, and rank 0 was killed amid its last meeting in 52. The suite keeps twelve.

**Halcyon on the rig,** 6 machines of 4 ranks, with 2 ms of delay. Each ran once, and verified its result.

| Beside a link at a tenth or less, or a starved machine | MiB parked | MiB delivered |
|---|--:|--:|
| Another loses power; two pools in a row | 11.9 | 0.29 |
| The slow link wanders; a machine is killed and comes back | 12.2 | 0.06 |
| A zone loses power | 4.5 | 0.08 |
| The counter's machine is killed, and another cut off; nearly all tallies are visitors | 15.4 | 0 |

**The history check,** with 2 ms of delay: one job each of `death_after_parking`, of arrivals and of Python's contractions, without a
violation. They say little of parking. In the first, three such deaths left no finished task beside the silent node, by the check's own count.
The other two do not count parking at all. libarmci opens no pool, and so never parks.

`check/EXCUSES.md` is as it was before parking, and the simulator's audit has only gained a rule.

## Could the check see an early fence?

We made the library leave out a rank's newest write, in three ways, and ran the same short jobs on one loaded host.

| It is left out | Jobs that caught it | Violations of `flushed` |
|---|--:|--:|
| By every flush, fence and unlock | 7 of 7 | 2,323 |
| Only if it is an accumulate | 4 of 4 | 47 |
| Only by a fence or an unlock | **2 of 4**, one only by a mutex | 1 |
| The same, with tips | **4 of 4** | 36 |

So the gap was there. One word is watched closely, but only puts and flushes reach it, and all else was read by chance. A writer now tips off
the cell's owner when its flush or fence returns (`check/client/tips.h`). A flag in ferry's memory would travel no faster than the write
that it is to catch, so the tip goes by a mapped file. Real machines share none, and keep the gap.
That bug is now the plant `fence_skips_newest_write`, which two short jobs caught 43 times.

## Suspicions that were not tried

- A flush of one target does not wait for the repair of the shard that holds its parked copy, as a fence does. If both holders then
  crash, the task is run again, so the sums stay right.
- One lost area keeps all of a rank's copies from being delivered, even if it was lost before the pool began.
- `model/parking.pml` has neither partial sums nor a delivery that fails only once, which is why it missed the first two bugs.
