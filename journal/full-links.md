# Where requests wait when the links are full

**Problem.** On 16 machines the p99 of a fence was 170 ms, and with four nodes on each a healthy job stalled for seconds.
We believed that gets and confirmations queued behind bulk data in their own connection, and that TCP's back-off did the rest.

Everything here ran on one cluster of 16 virtual machines of 8 cores, whose links are tunnels that use the machines' own
cores. With no protocol they sent about 390 MB/s on average, and 205 to 330 on the slowest. Equal runs differ by 5% and
more, so compare only within a table. Halcyon ran with `--prefetch 15` for 4 to 6 s unless we say otherwise, and verified every time.
The raw results are in `bench/scale/results/full-links.jsonl.gz`.

## The cause

Sockets held almost nothing unsent, and yet round trips had risen from 2 ms to as much as 57. **The queue was in the
network,** where all connections share it. Halcyon's ranks ask for 2 MiB each at once, and TCP holds little of that back:
a machine has 60 connections, or 480 when crowded, and each may always have several packets in flight.

## What lost

Uniform traffic and 32 to 64 MiB of each array per rank, on the code before packing:

| | Operations/s per node | p99 of a get, ms | Of a fence |
|---|--:|--:|--:|
| As it was | 3,900, 3,650, 3,620 | 62, 79, 74 | 220, 241, 281 |
| A connection of their own for sealed gets | 3,630 | 70 | 212 |
| The same, with a send buffer of 128 KiB | 3,530 | 133 | 161 |
| Send buffers of 128 KiB everywhere | 3,720 | 68 | 241 |

With Zipf the extra connection took 5,570 to 5,020, and the fence from 133 ms to 208. Cubic gave 5,530 and 153.

**Fewer packets** looked like the way to more bytes, since the ceiling fell from 386 MB/s to 306 when we cut its packets
to 20 KB. That was a wrong guess too. With packing and the window below:

| Uniform | Packets/s | Operations/s per node |
|---|--:|--:|
| Two lanes, as it is | 18,200, 17,200 | 5,390, 5,120 |
| Partial packets held back for 2 ms; for 5 | 13,900; 10,700 | 5,590; 5,020 |
| Held for 2 ms, on one connection for each pair | 11,300 | 5,410 |
| One lane | 16,700 | 5,510 |
| One lane and one connection, held for 2 ms; for 5 | 9,500; 8,200 | 5,670; 5,560 |

In an earlier series one lane gained 3%, and one lane with one connection 11%, over two runs each. That is the only lead
left, and it would cost what [riding replies](riding-replies.md) describes. All of these were sketches without failure
handling; they are in the commit "Sketch separate connections, a single connection and held packets, for measuring" (`d91af7f`).

## The choice: a window on sealed gets

Gets are where a task begins, so holding them back at the origin also thins out the writes that follow. Each lane has one
window (`core/lane/get_window.h`), which shrinks with every late answer. A machine whose own link is full gets only late
answers, so its ranks do less, and the link is left to what it must serve.

| Uniform, packed | Operations/s per node | p99 of a get, ms | Of a fence | Longest stall |
|---|--:|--:|--:|--:|
| No window | 5,180, 5,180 | 42, 41 | 178, 187 | 260, 365 |
| Late from 20 ms | 5,100 | 40 | 118 | 191 |
| Late writes shrink it too | 5,260 | 36 | 123 | 266 |
| The same, first come first served instead of in turns | 5,240 | 87 | 136 | 484 |
| Late from 10 ms, and writes from 20 | 4,430 | 48 | 63 | 314 |

- **Ranks take turns,** which halves the wait of a get.
- **Writes give no signal.** They added nothing, and would let one rank's bulk puts throttle another's gets.
- **Late means 15 ms more than that peer's quickest answer,** so a long path alone shrinks nothing. No long path was measured.
- **A silent holder's gets leave the window,** or a paused node would block it. Our first version counted 50 ms as
  silence, and allowed twice the quickest answer plus 20 ms. Full links passed both tests, and the crowded job's fence
  stayed at 390 ms. With a quarter of a lease and the present limit it was 112, against 579 without a window.

Fixed windows, for each peer or each lane, gave fences of 191 to 516 ms where no window gave 237 and 373.

**Not covered:** unsealed gets, gets on a rank's own socket, and programs that only write.

**One machine.** On each of the 16 machines we ran Halcyon alone, with the window and without. The median ratio was 1.01 at
4×4 and 0.99 at 16×16, and 0.97 at 16×16 with `--prefetch 15`. Single ratios ran from 0.88 to 1.37.

## TCP's back-off

*Packed* is 16 nodes on each machine, with a lease of 2 s. Operations/s per machine, and the longest stall:

| | Zipf, one machine losing 2% | Packed | Its longest stall, s |
|---|--:|--:|--:|
| TCP as it is | 7,520, 7,500 | 3,680, 3,970, 3,540 | 2.5, 2.3, 2.5 |
| **At most 1 s between resends** | | 3,000, 3,280, 4,130 | 2.3, 2.8, 2.1 |
| Resends after 20 ms instead of 200 (packed: with that limit) | 8,440, 8,750 | 2,420, 3,400, 3,490 | 2.9, 3.3, 2.6 |
| Both, and a second dial after 200 ms of silence (`c87b4af`) | | 1,990, 2,380, 2,160 | 3.3, 5.3, 5.8 |

What helps a lossy link harms a full one, where delay looks like loss, so we removed the last two. A packet lost while
dialling therefore still costs a second. The limit shows no gain here. We kept it because it helped
[before there was a window](busy-links.md), and writes still have none.

**A lease of 1 s does not suit the packed job:** 438 and 419 failovers, against none at 2 s. Putting `TCP_USER_TIMEOUT` back
to 3 s left 511 and 194. That is why such a job's [lease is doubled](short-lease.md).

## The whole system

With packing and gets from either copy, in turn with `220ad1f`, at 256 MiB of each array per rank for 10 s. The ceiling
fell from 416 MB/s to 286 meanwhile.

| | Now | `220ad1f` |
|---|--:|--:|
| Zipf, operations/s per node | 9,840, 10,060, 8,310 | 6,510, 6,280, 5,930 |
| The same with `FERRY_PACK=off` | 5,630 | |
| KiB per operation | 31, 31, 33 | 53, 53, 53 |
| p99 of a get, ms | 18, 17, 20 | 33, 36, 34 |
| p99 of a fence, ms | 114, 125, 153 | 166, 161, 157 |
| Uniform, operations/s per node | 6,360, 5,270 | 3,790 |
| Its MB/s, beside the mean ceiling before and after | 359 (416, 331); 299 (336, 286) | 315 (286 before) |
| Four nodes on each machine, 16 MiB per rank: longest stall, s | 0.38, 0.77, 1.12 | 4.0 (at 96 MiB) |

- **The fence misses our goal of 100 ms.** Allowing 8 ms instead of 15 gave 98 and 89 ms, against 114 and 106 at 64 MiB, and cost 5%
  of the rate. We chose the rate.
- In the third Zipf run, and in the unpacked one, a machine [shed its roles](slow-machines.md) although its ceiling was
  86 to 90% of the mean. The first two ran before shedding existed. That page has the cause and the remedy.
- Over 60 s at 64 MiB per rank, a healthy job made 10,940 operations/s per node. With one link capped at 800 Mbit/s it
  made 10,490, and with one losing 2% of its packets 10,780. The link was bad from the start of the job.
