# Where the rest of the time goes

**Problem.** After [the first round](winning-back.md) every goal for speed was still missed, and Halcyon at 16×16 took a third more CPU than before. We blamed the design for uneven machines.

**Outcome.** That guess was wrong: most of the loss was calls of MPI. Three changes stayed: [a cipher for 256-bit vectors](vector-gcm.md), a task's sums through the lane, and gathered writes of 16 KiB.
A claim's writes as one batch gained nothing. **`libarmci` at 4×8 now meets its goal, and the others are still missed.**

**The cipher [did not stay](vector-gcm.md) after all,** and the figures below include its gain. [The manual](../docs/performance.md) has those without it.

**How it was measured.** On virtual machines of 32 Zen 3 cores with emulated nodes, by `bench/engine-trial` of `e5bdf5b2` or its drafts. Percentages are [by lot within one run](cost-of-an-operation.md#how-it-was-measured)
of 4 to 10 s, with standard errors of 0.5 to 2.5. Those marked † had a host that took half of the cores away, and errors of 2 to 7. Every run verified.

## All together

`scripts/compare --quick`, three rounds by turns on a quiet host, with a new seed each. Thousands of operations a second. The peers ran in the rounds of the new code, which is `5aac5c9d` with the two other changes.
It also has all else that came in between, such as the waits that leave MPI alone.

| | `c20a036c` | Now | Over the best peer | Goal |
|---|---|---|---|--:|
| Halcyon 4×8 | 289, 327, 336 | 337, 362, 336 | 1.60, 1.63, 1.52 | 2.0 |
| With 200 µs of work | 186, 187, 197 | 201, 204, 210 | 1.41, 1.38, 1.34 | 1.5 |
| 16×16 | 154, 158, 176 | 186, 186, 197 | 1.32, 1.27, 1.40 | 2.0 |
| `--full-precision` | | 194, 214, 211 | 0.93, 0.94, 0.90 | |
| `libarmci` 4×8 | 285, 295, 303 | 315, 349, 353 | **1.49, 1.57, 1.60** | 1.4 |
| With 200 µs of work | 174, 179, 187 | 185, 192, 195 | 1.29, 1.30, 1.24 | |
| 16×16 | 142, 143, 142 | 148, 145, 152 | 1.05, 0.99, 1.08 | 1.2 |

On another host `48956a8a` had 1.80 and 1.72 at 4×8, 1.40 and 1.43 with work, and 1.34 and 1.43 at 16×16. Halcyon was no quicker there, but MPICH was slower. A third round outlasted the time that we had given it, and left no figures.

Blocking transfers between nodes, over the best peer: the median of those rounds, and the worst. The goal is 0.9.

| KiB | 16 | 64 | 256 | 1,024 | 4,096 | 16,384 |
|---|--:|--:|--:|--:|--:|--:|
| Get | 0.81, 0.70 | 0.93, 0.84 | 0.89, 0.80 | 0.83, 0.58 | 0.81, 0.60 | 0.85, 0.72 |
| Put | 1.07, 1.01 | 0.50, 0.45 | **0.46, 0.38** | 0.49, 0.41 | 0.52, 0.48 | 0.55, 0.47 |
| Accumulate | 1.14, 0.96 | 0.52, 0.45 | 0.47, 0.41 | 0.59, 0.49 | 0.66, 0.58 | 0.77, 0.73 |

## The loss at 16×16

For each task, which is three operations. Each column is one run.

| | `fb17c317`, one lane | Two | `c20a036c`, one lane | Two | Transfers leave MPI alone, and our cipher: one lane | Two |
|---|--:|--:|--:|--:|--:|--:|
| Thousands of operations a second | 168, 189 | 185 | 154, 159 | 152 | 155 on a busy host, 188 | 171, 189 |
| **The ranks' CPU, µs** | 118 | 114 | **180** | **161** | 111, 106 | 141, 121 |
| The lanes' | 261 | 319 | 274 | 330 | 247, 237 | 310, 301 |
| Messages | 4.75 | 4.79 | 4.79 | 4.85 | 4.79 | 4.86 |
| Calls that send; that receive | 3.8; 2.1 | 4.2; 2.9 | 3.7; 2.1 | 4.3; 3.0 | 3.8; 2.1 | 4.2; 3.0 |
| Wake-ups of ranks | 0.48 | 0.50 | 0.41 | 0.43 | 0.41 | 0.44 |

The last run with one lane also had the long naps of the table below, and the first with two was profiled.

- **The further shards add no message.** Markers add 0.04, and the lanes take 4% more CPU, of which the profile gives a third to visiting idle shards at each turn.
- **The ranks called MPI.** Since `3c11ec0d`, every wait of over 200 µs probed MPI, which polls all its sockets and yields. At 16×16 nearly every wait is that long, and at 4×8 hardly any.
  A transfer waits for no rank, and `c3d3c895` took that probe out to mend a deadlock. By lot that gains 4 or 5% at 16×16, and 3% for `libarmci` at 4×8.
- **The second lane** adds half a send and a receive. But these 32 cores are 16 with two threads each, so we infer that most of its CPU is only slower cycles. With our cipher Halcyon is as quick with one.

## A claim's writes as one batch

The trial holds a task's sums in the rank until its fence, and a lane sends all that a turn has for a peer in one call. It can also give each node's shards one lane, or two.

| Percent of the rate | 4×8 | With 200 µs of work | 16×16 |
|---|--:|--:|--:|
| Holding the sums | 0 | +3 | |
| One send for each turn and peer | −1, −3 | −1 | |
| Both | −3 | | |
| Both, and own sums through the lane | +7 | +8 | +2 |
| **Own sums through the lane, alone** | +6, +3, +6† | +7, +14† | −10†, −3† |

| Whole runs | Thousands of operations a second | Sends for each task |
|---|--:|--:|
| 4×8 | 342 | 3.3 |
| With all three, and two lanes for each node's shards | 303 | **2.2** |
| 16×16 | 152 | 4.3 |
| With one lane for each node's shards, of two; of four | 148; 142 | 4.2; 4.3 |

So a third of the sends can go, and the job is slower: a node's shards then wait for two lanes, and the ranks yield three times as often. At 16×16 a claim's ten remote writes go to 15 nodes, so there is little to gather, and at 256 nodes nothing.

**We first took the +7 for the batch's.** The trial had to pass a rank's sums for its own node to the lane in order to hold them, and that alone was the gain. It had [gained nothing](cost-of-an-operation.md#each-idea-by-itself) before encryption.
The rank then saves no old bytes, and we infer that a hot block stays in one core's cache.

It is the rule only for a task's sums of 16 KiB or more, in a shard for sums, where each rank has a lane. With two or four lanes for eight ranks it gained 3† and 8†, and at 4×16 12†. But it lost at 16×16, where the lanes are full, as they may be on a wide node of a network.
With uniform traffic it gained 5†, and at full precision −2†.

## The roofline

Percent of the samples, in one profile each, before our cipher, which about halves the first row.

| | Halcyon 4×8 | 16×16 | Puts of 1 MiB | Gets of 256 KiB | Of 16 KiB |
|---|--:|--:|--:|--:|--:|
| The cipher | 15 | 16 | 29 | 31 | 14 |
| Sending and receiving, without their copies | 22 | 23 | 19 | 19 | 31 |
| The kernel's copies | 6 | 7 | 17 | 12 | 4 |
| Our copies | 6 | 6 | 16 | 16 | 5 |
| Packing, adding and multiplying | 10 | 8 | | | |
| Polling, switching and waking | about 17 | about 10 | about 7 | about 11 | about 30 |

- **Halcyon** must lose a fifth of its time at 4×8, and a third at 16×16. Without any cipher it would lose under a tenth now, and a send fewer has never gained what it costs. Ranks that serve while they wait could save only part of the last row, and would put a lane's state at the mercy of a stopped rank. They were not built.
- **The start and the fold** take an eighth of the comparison's short runs, which the peers' warm-up spares them. The cache fills during the whole run, so at 16×16 the rate climbs by half. TLS handshakes are a tenth of the first 0.12 s at 4×8.
  The fold takes 3 to 4% at 4×8, and 5% at 16×16. There a fifth of its samples are the lanes' `madvise`, probably to give its pages back, and about a tenth are waiting ranks that probe MPI. Naps of 10 ms shortened it from about 190 to 167 ms in one run, which is under 1% of the job.
- **Large puts** pass over their bytes six times, and MPI-PR's twice. Unencrypted they make 17.5 GB/s, against 10 to 12. That would be about 0.8 of the best peer. They stay at 11 GB/s from 16 KiB on, and a quicker cipher hardly helps, so we suspect the bytes' two moves between the caches of cores.
  Envelopes would save one move, but [gained only a fifth](records.md#what-each-part-gains) in a trial, and were not built. Several lanes for one transfer cannot help where every core is busy.

## Blocking transfers

| Percent of the rate, at 4×8 | |
|---|---|
| **Encrypted requests below 24 KiB wait for the end of the turn,** and not only those below 12 | Puts of 16 KiB +20, +13†; accumulates +12†; one sender +18† |
| All requests wait | Puts of 64 KiB −7; `libarmci` −4 |
| A rank waits when two or three large pieces are unfinished, and not six | Puts of 256 KiB −12; of 4 MiB −4 |
| It never waits | Puts of 4 MiB +4† |
| `MSG_MORE` within a payload | Halcyon −1 to −4 |
| A rank does not sum a write that will be encrypted | +1 to +4. It does so only where the machines share a kernel, so we left it |

## The agent

One run each of 120,000 encrypted requests of 4 KiB a second, at 9×16. All were served. **So the goal of two cores holds with one lane, and not with the eight that nodes get within one machine.** On a network such a node gets one to four.

| Lanes | 1 | 2 | **8** |
|---|--:|--:|--:|
| Cores | 1.01 | 2.01 | 5.2 |
| 99% are answered within, ms | 3.8 | 1.5 | 0.9 |
| Thousands a second, unpaced | 242 | 400 | 985 |

## Without our cipher

`5f67f8c9` took turns with `c20a036c`, on a host where MPICH was slow: 131 to 182 thousand operations a second at 4×8, against 205 to 220 on the others. So its ratios in the manual flatter ferry by about a fifth.

| Thousands of operations a second | `c20a036c` | `5f67f8c9` |
|---|---|---|
| Halcyon 4×8 | 262, 301, 328 | 322, 328, 337 |
| 16×16 | 168, 160, 165 | 183, 186, 181 |
| `libarmci` 4×8 | 255, 253, 288 | 255, 279, 292 |
| 16×16 | 151, 144, 145 | 151, 143, 141 |
