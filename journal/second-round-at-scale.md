# The second round on real machines

This was docs/scaling.md at `d9f0e9b`. [links-at-scale](links-at-scale.md) has the next round.

The target is 4,096 ranks on 256 machines, with 2 TB, at 2 million operations a second. **That run has not been made.**
64 machines were the most that we could get, and there ferry reached 5,100 operations/s per node, where the target needs 7,800.
Everything here was measured, except in the last section. [bench/scale](../bench/scale/README.md) has the scripts, and
the raw results are in `results/machines/second-round`.

## Goals and results

Where there are three runs, this is the median, with the worst in brackets. Otherwise it is one run. "Old" is commit `220ad1f`.

| | Goal | Measured | |
|---|--:|--:|---|
| 64 machines: operations/s per node | 10,000 | 5,140 | **Missed** |
| The same, against old | 1.8× | 1.64× | **Missed** |
| KiB on the wire per operation, 64 machines | 39 | 36.5 | Met, but 47 in two bad runs |
| The same, 16 machines | 35 | 31.5 (33.5) | Met |
| Uniform traffic, of the mean ceiling, 64 machines, 64 MiB per rank | 85% | 80% | **Missed** |
| The same, 16 machines, 256 MiB | 85% | 93% | Met |
| Clearing the output, over 18 runs | 1.5 s | 2.7 s (36) | **Missed** in 10 of them |
| p99 of a fence, 16 machines | 100 ms | 145 ms (203) | **Missed** |
| Four nodes on each of 16 machines: longest stall | 1 s | 1.4 s | **Missed** |
| One link of 16 capped at 800 Mbit/s: rate against healthy | 75% | 84% | Unproven: the healthy run was slow |
| One link losing 2% of its packets | 75% | 78% | Unproven: the loss began late |
| One machine paused for 10 s: time lost | 3 s | 10 s | **Missed** |
| One machine destroyed: time against healthy | 1.2× | 1.29× (1.33) | **Missed** |
| The longest wait of a write, fence or claim then | 2.5 s | 1.32 s (1.35) | Met |
| The longest wait of a sealed get | 0.5 s | 0.32 s (0.84) | **Missed** in one run |
| Time until all is mirrored again | 12 s | 8.5 s (15.4) | **Missed** in one run |

No run gave a wrong answer. One reached our time limit before its check had finished, as told [below](#faults-on-16-machines).

## The machines

They were 64 virtual machines with 8 cores and 32 GiB, and a round trip of about 2 ms. Each had one node of 16 ranks.
Halcyon ran mirrored at commit `5717e9b`, with default settings, Zipf popularity, `--prefetch 15` and 256 MiB of each array per rank,
unless we say otherwise. Its input is never packed.

The links are tunnels that use the machines' own cores. So we measured the *ceiling* beside each series: what a machine sends when
all stream to each other at once, with no protocol.

**These machines were slow and uneven.** Their mean ceiling was about 280 MB/s, where an earlier set of 64 gave 480. Their hosts took
up to half of some machines' processor time, and the first touch of memory could take half a minute. So compare only within a table.
Setting up took so long that most figures come from fewer runs than the three that we planned.


## 64 machines

Every run that gave figures is here, in order. None had a failover. The figures of one old run were lost with the sick machine.

| | Operations/s per node | KiB per operation | p99 of a fence, ms | Longest stall, s | Clearing, s |
|---|--:|--:|--:|--:|--:|
| *One whole iteration. Ceiling: 280 MB/s, and 150 on the slowest* | | | | | |
| With a sick machine, which we then replaced | 2,770 | 47.6 | 491 | 5.7 | 35.5 |
| **Default** | **5,140** | **36.5** | 116 | 0.6 | 17.7 |
| Old | 3,140 | 56.8 | 533 | 14.9 | |
| `FERRY_SHED=off` | 5,310 | 36.0 | 102 | 0.4 | 1.1 |
| *64 MiB per rank, for 8 s. Ceiling: 289, and 113* | | | | | |
| Default | 2,540 | 46.8 | 415 | 0.7 | 0.7 |
| Old | 3,480 | 58.6 | 289 | 0.6 | |
| `FERRY_PACK=off` | 3,390 | 62.2 | 315 | 1.0 | 0.2 |
| Uniform | 3,620 | 62.0 | 110 | 0.7 | 0.5 |
| `--full-precision` | 3,430 | 59.5 | 629 | 1.9 | 0.3 |
| Default | 5,230 | 37.4 | 108 | 0.4 | 0.4 |

- **The gain comes from packing.** Without it, or with sums that fill all 53 bits, the rate is the old one.
- **One default run was slower than old,** at 2,540. It sent more bytes per operation, and we do not know why.
- **The ratio of 1.64 may flatter us.** The rate leaves out the clearing. Old does not clear before its first iteration, and so
  probably pays for the output's first touch while it works. With the clearing, that default iteration took 36.8 s, old 31.4 s, and the one without shedding 19.6 s.
- The default run sent 192 MB/s from each machine. That is 68% of the mean ceiling, and more than the slowest machine's.

## 16 machines

The 64 were then split into four groups that **ran side by side,** and may have slowed each other. One group made these runs
of 10 s, with default and old by turns. Its ceiling was 254 to 301 MB/s, and about 150 on the slowest machine. There was no failover.

| | Operations/s per node | KiB per operation | p99 of a fence, ms | Longest stall, s |
|---|--:|--:|--:|--:|
| **Default** | **8,080, 8,070, 7,290** | 31.5, 31.4, 33.5 | 104, 145, 203 | 0.3, 0.7, 0.5 |
| Old | 4,850, 4,140, 3,650 | 54.0, 54.5, 54.9 | 258, 382, 713 | 0.6, 0.9, 1.4 |
| `FERRY_PACK=off` | 5,150 | 52.2 | 195 | 0.5 |
| `--full-precision` | 4,880 | 52.4 | 241 | 0.5 |
| `FERRY_SHED=off` | 6,670 | 31.6 | 114 | 0.2 |
| Uniform | 4,940 | 54.9 | 145 | 0.5 |
| Four nodes on each machine, 64 MiB per rank | 7,330 per machine | 38.6 | 562 | 1.4 |

The pairs give 1.66, 1.95 and 2.00 times the old rate. [Another set of 16](full-links.md#the-whole-system), with better
links, gave 8,310 to 10,060 operations/s per node, and 1.4 to 1.6 times the old rate.

## Faults on 16 machines

The other three groups each ran the same 2 million tasks three times: healthy, with one fault, and with a machine destroyed.
We meant an iteration to last 60 s, and it took 41 to 50. Each time is set against the same group's healthy run.

| Group | Fault | Began at, s | Seconds | Against healthy | Longest stall, s | Longest get, s | Mirrored again, s |
|---|---|--:|--:|--:|--:|--:|--:|
| 0 | None | | 49.6 | | 1.22 | 0.57 | |
| | A link capped at 800 Mbit/s | 0 | 59.0 | 1.19× | 1.46 | 0.76 | |
| | A machine destroyed | 22 | 52.8 | 1.07× | 1.35 | 0.84 | 15.4 |
| 1 | None | | 40.8 | | | | |
| | A link losing 2% | 13 | 52.0 | 1.27× | 1.53 | 0.41 | |
| | A machine destroyed | 22 | 52.8 | 1.29× | 1.21 | 0.32 | 8.5 |
| 2 | None | | 41.3 | | 0.25 | 0.24 | |
| | A machine paused for 10 s | 21 | 51.5 | 1.25× | 10.0, its own | 10.0, its own | 21.2 |
| | A machine destroyed | 24 | 55.2 | 1.33× | 1.32 | 0.24 | 8.2 |

**A destroyed machine** cost 256 repeated tasks, and no finished work. But the iteration cannot end until that machine is expelled,
30 s after it fell silent. Ranks with nothing left to do waited 2.2, 7.8 and 9.5 s for that. Without those waits the ratios would
be 1.02, 1.10 and 1.11. A fault early in a longer iteration should avoid them, but we did not measure one.

**Slow links** were named by `ferry status`: the capped one after 16 s, and the lossy one after 6. Their machines had given up every
shard after 53 and 21 s. Both ratios are weak evidence. Group 0's healthy run was slow: against the other groups', the capped run
kept 69% of the rate. And counting only the time after the loss began, the lossy run kept 71%.

**Healthy machines were called slow.** In 10 of the 17 runs of this size that allowed it, on 16 and 64 machines, a machine began to
[shed its roles](../docs/observing.md#slow-nodes) while memory was being allocated or filled. Most took them back before the work began.
Group 0's healthy run also had two failovers without a fault.

**One run did not finish.** The ranks of a machine that has shed its roles fetch their 4 GiB from afar for Halcyon's check. That took
30 s in group 0. In group 1's healthy run the machine also began to take its shards back, and the check had run for 49 s when
our time limit ended the job. We take that for slowness, but have not ruled out a hang. Its 40.8 s come from the trace, unverified.

**A later commit,** `8e15ed2`, is slower to call a machine slow, and keeps sealed gets from waiting behind writes. We had time for two
runs of 14 s on 15 machines, with one machine's processes stopped and `FERRY_EXPEL=8s`. Both verified, and neither shed a machine.

| MiB per rank | Longest stall, s | Longest get, s | Mirrored again, s |
|--:|--:|--:|--:|
| 64 | 1.36 | 0.50 | 2.5 |
| 256 | 1.22 | 0.31 | 10.1 |

## The history check on 8 machines

[The independent check](../check/README.md#on-real-machines) ran at commit `90d9c94` on 8 machines of 3 cores, with 2 ranks each
and `--bulk-mib 128`. In under four minutes it met 50 faults: pauses, partitions, one-way cuts and lossy links, of 1 to 5 s each,
and last a machine that was paused and then destroyed. **It found no violation in 2,441,792 calls.**

The checker had no list of the faults, so it took every loss and timeout to have had a reason. We looked at those by hand:

- Only the destroyed machine's ranks failed. Every loss came after its expulsion, and each that names a segment names its unmirrored one.
- Once, amid faults in quick succession, a mirrored shard gave no answer for 10 s, which is longer than any of those faults lasted.
- While the destroyed machine awaited expulsion, 53 writes and atomics on its ranks' mirrored memory gave `FERRY_ERR_UNREACHABLE`
  after 10 s, though most succeeded. Each came from a rank that had written to the same target's *unmirrored* memory in the 25 s
  before. [The order of writes](../docs/model.md#order) makes it wait for that, so this is probably as promised.

## 4,096 ranks on one machine

`bench/scale/one-machine` runs whole jobs, with their agents, mirrors and TCP connections, on one machine with small
arrays. That shows what grows with the job. It says little about speed: the machine had 32 cores and was shared, so
each time comes with the cores that the job got and the load average before it (which counts the previous run too).
Each figure is from one run, with default settings. They date from `680383d` or shortly before, when there were no task pools
or background repairs, and have not been repeated.

![Memory, start-up and collectives from 16 to 4,096 ranks](../bench/scale/results/one-machine.png)

| Nodes × ranks | Start-up | Barrier | Allocation | A rank's private memory | Cores used | Load |
|---|---|---|---|---|---|---|
| 1 × 16 | 0.03 s | 0.009 ms | 0.2 ms | 364 KiB | 7 | 62 |
| 4 × 16 | 0.04 s | 0.7 ms | 1.5 ms | 360 KiB | 6 | 62 |
| 16 × 16 | 0.12 s | 1.4 ms | 3.7 ms | 364 KiB | 8 | 62 |
| 64 × 16 | 0.33 s | 2.6 ms | 9.0 ms | 364 KiB | 15 | 62 |
| 256 × 16 | 1.3 s | 10 ms | 42 ms | 364 KiB | 17 | 62 |

All ranks share the same cores, so these times must grow with their number, and they do so about in proportion. At a
load of 300 the last row took 12 s, 100 ms and 530 ms. In a collective the busiest node sends 9 messages, at 64 nodes
as at 256: one to its parent and one to each of eight children. One that waits repeats them every eighth of a lease.

**A rank's memory** does not grow with the job after 64 allocations of equal sizes. If neighbours' sizes differ in all
64, and each node writes to every rank, it grows by 84 KiB from 32 ranks to 4,096.

**A node's memory** grows by 4.1 MiB in that worst case: 1.0 MiB that it shares with its ranks, and 3.1 MiB in its
agent. That just misses our goal of 4 MiB. The shared part is the tables of sizes, 4 bytes for each rank and uneven
segment, which segments of equal sizes do not have. The kernel's memory for sockets is not counted.

**Halcyon,** with 256 KiB of each array per rank, verified in every run. The crash kills the node with the task counter.

| Nodes × ranks | | Failovers | Longest stall | Repair | Cores used | Load |
|---|---|---|---|---|---|---|
| 256 × 16 | Zipf | 0 | 2.2 s | | 8 | 112 |
| 256 × 16 | uniform, prefetching, for 20 s | 0 | 2.7 s | | 13 | 1,248 |
| 256 × 16 | Zipf, with a crash | 32 | 3.9 s | 2.2 s | 8 | 388 |
| 1,000 × 4 | Zipf | 0 | 7.2 s | | 7 | 845 |
| 1,000 × 4 | Zipf, with a crash | 8 | 4.0 s | 0.4 s | 14 | 1,014 |

The failovers are exactly the shards that the dead node served or mirrored. Stalls are as long without a crash as with
one, since hundreds of processes share each core.

**One block.** All 4,096 ranks accumulate into one mirrored 64 KiB block at 169,000 a second (9 cores), and the sum is
exact. 98% merge before they travel, and the slowest rank gets 0.73 of the mean. The node's other ranks still answer,
but slowly: the p99 of a get from them is 258 ms, against 9 ms when the hot block is on another node. A node has a
single lane here, and a get waits there for one write from each of the hot block's 255 senders. Ranks on another lane
are spared: with 256 nodes of 2 ranks, `FERRY_LANES=2` took the p99 from 60 ms to 5 to 7.

**Limits** on descriptors, processes and mappings are checked before anything starts:

```
ferry: this job needs about 608 file descriptors in one process, but the limit is 400; raise the hard limit on open files (ulimit -Hn) to 608 or more
```

## Projections

None of this was measured. It assumes that the rate per node holds from 64 machines to 256. It did not from 16 to 64,
where it fell by a third.

| | Operations/s |
|---|--:|
| 256 of the machines above, at 5,140 each | 1.3 million |
| The same, if every machine could send 290 MB/s of the job's traffic, at 36.5 KiB an operation | 2 million |

At the 68% of the mean ceiling that the job reached, the second row needs a ceiling of about 430 MB/s. A repair involves only the
lost node's buddies, so the stall after a failure should not grow with the number of machines.
