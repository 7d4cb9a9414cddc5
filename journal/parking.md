# A fence parks a copy of what is late

**The problem.** A claim of Halcyon adds to 16 shards, so nearly every fence meets the slowest of eight machines. With one link at a
quarter that moves every 5 s, half of all fences took over 0.9 s, against 45 ms on even links, and the job kept 0.15 of its rate.
[Running ahead](running-ahead.md) hides that, but it is an option, and a death then costs every open task.

**What a fence does now.** In a pool it puts a copy of its late sums, with their receipts, into the pool's hidden segment on its own
node, and returns once that is mirrored. The sums stay on their way, and their task stays in its cell. Only after a death is the copy
read. [The architecture](../docs/internals/architecture.md#pools-of-tasks) names the parts. No line of the agents changed.

## Choices

Only the chosen ones were built, except where a row says otherwise.

| Question | Chosen | What lost, and why |
|---|---|---|
| Divert a late sum, or copy it? | Copy | A write that is under way cannot be recalled. And serial sums, the default, may not collect in partial sums. |
| What is the unit? | A parcel: every unfinished sum of the fence, in one shard, with one checksummed entry | A copy for each sum, wherever is quickest. Beyond its window a tally is only the last part. If part 301's copy arrived and 300's did not, delivering it would hide 300 for good. |
| When? | Once all that the fence still waits for is late | At the first late one. The fence waits for the last in any case, so that only costs bytes. |
| What is late? | Three times the rank's running median, from 50 ms to a quarter of the timeout. So is a sum behind a late one, or for a shard that awaits a holder | The age at which a rank notices that an op is done: one that computes for 10 s would find every wait 10 s long. So the median moves only on what two looks prove. |
| How is a parcel freed? | It is not: its place is used again | Erasing its entry, which is one more write. A stale parcel is harmless, since the tallies have its parts, and an overwritten one fails its checksum. |
| Who knows that a task was finished? | A bit in its cell, put just before the next claim | The parcel: a program's own fence parks before the task is over, so that would take a second round trip. |
| Who delivers? | The rank that surveys the cells in a meeting, before it lists orphans; or a newcomer, as it joins | Sharing that out with the orphans. Fenced sums must arrive even if nobody is left in the loop. The price is that one rank does it all. |
| Do repeats park? | No | They come last, when the end waits anyway. So a cell's latest runner says whose areas to read. |
| Where is the room? | Four areas a rank, in its own part and the next three of its node. They count against `FERRY_MEMORY` from the start, and get pages when used | Defining them when first needed. That is just when a machine is lost, and repairs need the room. |
| Where do further sums for a slow shard wait? | In the heap, as ops in flight that have no slot yet | A backlog for each task, as running ahead had. Any thread's fence must cover them, and every wait would have needed a second case. |
| Heirs? | No parking if an heir could read an output, which needs a pool without partial sums | Delivery by heirs, who have no pool. That [went wrong](heirs-and-pools.md) once heirs could read partial sums. |
| Does a fence wait for the repair of what it wrote long ago? | Yes, as before | `FERRY_OK` means two whole copies of all earlier writes. A move that keeps the old copy is no such repair. |

Three things would have stopped a rank all the same. The mark of a partial sum goes to the block's home, so a search is now left for
later once that lags, and no fence waits for the library's own writes. A window moved only after all the rank's writes, and now waits
for its own task's. And writes to one target kept their order across shards, which nobody can see in an output.

## What went wrong

- **A lane merges a task's repeated sums in the buffer of one of them.** A copy taken from there would count the others twice. We found
  that by reading. The rank now keeps that payload aside before it sends the next, which costs such a task one more copy of each sum.
- **Delivery gave a packed copy a buffer of its packed size.** A lane unpacks in place, and overran the next ops, so a finished task lost
  a sum. The simulator and 23 tests on real processes had passed. The history check found it in its first minutes with the new fault.
  A cell is now also cleared only if the delivery succeeded.
- **Each thread's fence parked the others' sums again,** and four threads filled the areas with 40 sums. Parcels now go one at a time.

## Its own gain

`bench/slow-links`, before shards for sums, eviction and resting, and with shedding still on. One verified run each, on four cores of a
host whose load was 35 to 130. The cases of 16 machines had `--ranks 4 --seconds 10`, and the losses `--seconds 10`.

| | Before | With parking |
|---|--:|--:|
| 8 machines on even links, operations/s | 7,209 | 7,210 |
| 16 on even links | 11,335 | 10,909 |
| The wandering link, of the even rate | 0.15 | 0.21 |
| Its fences, median and 99th percentile | 0.93 s; 11.1 s | 0.23 s; 1.7 s |
| A tenth of a link | 0.09 | 0.15 |
| Starved by 94% | 0.61 | 0.66 |
| A machine of 32 MiB loses power, longest stall | 1.91 s | **0.17 s** |
| One of 512 MiB | 2.54 s | **0.53 s** |

The last two rows also have a launcher that leaves a late member of etcd sooner, which alone gives 1.1 to 1.3 s in the first. On even links the bytes for an operation were
29.1 KiB against 29.0, so next to nothing is parked there. One pair of runs cannot tell whether the 4% on 16 machines is real.

**Parking only borrows,** as the model said. Beside the wandering link, fences fell from 36% of the ranks' time to 8%, but calls for the
next task rose from 4% to 41%, and gets from 10% to 28%. Those calls include the wait for open tasks at the pool's end: with a tenth of
a link, 10 s of tasks left 41 s of sums to drain. Only taking shards away from the slow machine repays that. With shards for sums as well, the
wandering link left 0.30 of the even rate, and 20 s of tasks left 15 s to drain.

## How it is checked

- `model/parking.pml` holds in 16 million states, and fails without each of thirteen safeguards. Two more files give it tasks of three parts. It replaces `model/ahead.pml`.
- Every simulated pool may park, and no finished task may be handed out again unless memory was lost. `ParkedSumsOutliveTheirNode` catches
  `parcel_counts_at_once`, `parcel_loses_place`, `merged_sum_is_parked`, `replay_ignores_tallies` and `newcomer_skips_replay` within ten seeds.
  It missed `piece_passes_held`, which shows only once the budget is used up, and so has a story of its own.
- `tests/faults/pool_parking.cpp` kills the rank, its node, its buddy and the slow home. The survivors then end the pool without asking for a task.
- The history check's `death_after_parking` catches `replay_ignores_tallies` in both of two jobs. It missed `parcel_loses_place` in both, since
  a rank seldom parks twice before a get of its task meets the silent node. Three such deaths left no finished task beside the silent node: the pool was
  short, or the counter's mirror was the one that fell silent. The fault now waits for a long pool, has its tasks only add, and spares the counter's likeliest holders.
  Six deaths then left 66 such tasks, and both of two jobs caught `parcel_loses_place`.
