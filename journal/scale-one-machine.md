# 4,096 ranks on one machine

`bench/scale/one-machine` made [these figures](second-round-at-scale.md#4096-ranks-on-one-machine), on 32 cores that other work kept busy. The two runs of
1,000 nodes were made again after the first fix below; the others are from just before it.

## Starting was taken for silence

Halcyon at 1,000×4 had no failover in one run, and 75 in the next, when the job got 8 cores. I had expected starved
conductors, or a storm of handshakes once the work began. But no wait had been recorded before the first failover, so
they began before the work. With the job held to 6 cores and every agent logging, the first agent served at 4.3 s, the
last at 10.1 s, and the first shard was at risk at 7.6 s: 832 failovers in a job of 16 tasks. An agent answers only
once it has read every node's join, and its partners counted its silence from the moment that *they* had.

| Option | |
|---|---|
| Raise the conductor's priority | Needs privileges, and the agents would still differ among themselves. Not tried |
| A second round of events, "ready" | Its end would reach the agents as unevenly, though they could answer by then. Doubles the log at the start. Not tried |
| Count no silence from a partner that has never answered, for a while after the start | Chosen. On the same 6 cores, with agents starting 4.8 s apart: no failover |

The while is a lease for every 64 nodes, and at most half of `FERRY_EXPEL`, so small jobs are as they were. The price:
a machine of a large job that is lost between joining and its first answer is noticed that much later. Suspecting
later cannot cost a right answer.

## One node would have taken in 16 copies

Found by reading, while working out a repair at full size. A shard that lost its mirror took the next node after it.
All 16 shards that a node mirrors have that node as their first choice, so all had the same second: 8 GiB into one
machine, which is 19 s at 450 MB/s, and half as much memory again. Now the second choice also depends on the rank's
position in its node, and the 32 repairs after a loss go to 32 nodes.

## What a node keeps

At first the agent seemed to grow by 4.5 MiB and its shared memory by 3.1 MiB from 2 nodes to 256. The small job had
only 2 writes per rank in flight, and the large one 256, so that counted bounded queues as tables. With the same
traffic in both it is 2.8 and 2.2 MiB, against a goal of 4 in all. 2 MiB are the sizes of 64 uneven segments. By the
sizes of the structures, about 1 MiB is a stream for every shard ever addressed, and 0.6 MiB the duplicate filters.
An idle stream needs little but its number, so that is where to save next. It has not been done.

A table of sizes was a list of 8-byte steps, which is short when neighbours are equal. Where most differ it is now 4
bytes for each rank, and the shared memory grows by 1.0 MiB instead of 2.2. The agent's part measured 3.1 MiB in that
later run, so the total is 4.1.

## Gets beside a hot block

Their p99 was 178 and 258 ms in two runs, against 14 and 9 ms with the hot block elsewhere. Merging on each node still
leaves 255 senders of 64 KiB for one lane, which here competes with hundreds of threads for a core. It turned out to be
queueing inside the lane, which a shortage of cores makes worse. These runs of `ferry-bench hot-neighbours` were held to
12 cores of a busy machine, and give the p99 in ms. With two ranks on a node, a second lane has all the gets and none of
the hot writes.

| Nodes × ranks | Lanes | | Beside | Away |
|---|---|---|---|---|
| 256 × 16 | 1 | The hot lane ran for about 10% of the time, and waited for a core for up to 91% | 373 | 14 |
| 256 × 16 | 1 | The hot lane and its mirror's at nice -20 | 457 | 38 |
| 256 × 16 | 1 | The same, on other cores, where they hardly waited | 398 | 83 |
| 256 × 16 | 1 | Ranks at nice 19 | 348 | 153 |
| 256 × 2 | 1 | Two runs | 62, 59 | 5.0, 4.7 |
| 256 × 2 | 2 | Two runs | 5.2, 7.3 | 4.9, 7.0 |
| 64 × 2 | 1 | | 14 | 4.7 |
| 64 × 2 | 2 | | 3.5 | 2.9 |

A lane serves its ready connections in turn, so a get waits for one write from every other node: four times the nodes
gave four times the wait, and on another lane it is gone. The first row made me blame the scheduler, but giving the lane
a core did not help, and I have not explained why 16 ranks on a node still cost six times as much as two. So more lanes
help the ranks that do not share the hot block's. Helping the others needs connections for gets alone, served first,
since the reader's own node sends hot writes on the same connection. That has not been done.

## Runs of a given length

A task count that suits 16 machines is wrong for 256, and for a network of unknown speed. With `--seconds`, ranks stop
claiming when the time is up. Every claimed task is done, so the tasks done are the first so many, and the check skips
the rest. It still visits them, so the default count is only 2,048 for each rank and second.

## Set-up at full size

Two nodes of 16 ranks with 256 MiB of each array per rank took 28 s to allocate their 32 GiB, and 4 s to fill them. I
suspected the collapsing of huge pages, but in a small program that took 0.24 s for 512 MiB, against 0.36 s with small
pages. The same job with a quarter of the memory took 3.9 s and, run again at once, 1.3 s. So it is most likely the
virtual machine's first touch of its memory, and the full-size plan allows its first job more time.
