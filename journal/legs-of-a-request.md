# The legs of a request, and what bounds each job

**Problem.** After [twenty ideas](cost-of-an-operation.md) that gained little, Halcyon stood at 1.97 times the best peer at 4×8 and 1.47 at 16×16, against goals of 3 and 2.2.
A hop seemed to wait 150 µs for a core while a third of the cores polled. So we looked for the queue.

**Outcome.** At 4×8 there is none to remove: the cores work for four fifths of the time. At 16×16 the lanes are full, and more of them find no cores. Only `libarmci` had one
full lane among idle ones, and [that is mended](any-lane.md). **The goals for Halcyon need cheaper packets, and no order of the work gives those.**

**How it was measured.** On 32-core EPYC virtual machines with emulated nodes, by `bench/engine-trial`. Series A is `1245795c`, B is `5447ea35` and C is `c490811f`. A fourth (`1b16a1d9`) had a
host that took a sixth of the cores away, and is left out. Every run verified. Halcyon had Zipf, and 64 MiB a rank, or 16 at 16×16. Each message and op carried the time of its sending.

## Where a request waits

Mean µs, and in brackets how many there are for each task. Each column is one run of series B.

| From, to | Halcyon 4×8 | With early gets, and no fences | `libarmci` 4×8 | Blocking gets of 4 KiB | Halcyon 16×16, two lanes |
|---|--:|--:|--:|--:|--:|
| A rank, its lane | 56 (1.1) | 127 | 52 (0.8) | | 1,137 (1.9) |
| A lane, another: small messages | 80 (1.3) | 144 | 76 (0.8) | | 1,669 (2.8) |
| Large ones | 92 (1.4) | 156 | 100 (0.8) | | 1,595 (2.4) |
| A rank, another node's lane | 98 (0.2) | 184 | 90 (1.5) | 24 | |
| And back | 170 | 686 | 137 | 25 | |
| A finished op, its waiting rank | 104 (0.2) | 242 | 67 (0.1) | | 215 (0.4) |
| The length of a lane's turn | 40 (2.8) | 49 | 50 (2.9) | 18 | 407 (0.7) |
| Lanes' loads, %: usual; highest | 50; 79 | 53; 85 | 43; **92** | | 90; 97 |
| Thousand operations/s | 415 | 429 | 330 | | 272 |

- **4×8.** A task has 230 µs of a core. Lanes' turns take 111, and by the profile the rank's own work takes about 65. So polling is under a quarter. When ranks stop waiting for gets and fences, every queue doubles and
  the rate stays.
- **A turn that only receives one small packet and sends one takes 18 µs,** with the sender running the bridge and the receiver's TCP. So about half of the lanes' time is the price of packets, whatever they hold.
  A connection carries a message only every 0.3 ms or so, and a rank fences every 4 ms. Hence there is little to batch.
- **16×16.** The 16 lanes are busy for 90 to 100% of the time, and a fifth of the cores idle. But these are hyperthreads: when a second lane uses them, each operation takes 12 to 27% more processor time.
- **The agent of 64 KiB requests.** Its eight lanes are 78 to 100% busy at 120,000 a second, and unpaced it serves 128,000 to 134,000. A sender's requests fall due every 1.07 ms, and take 0.6 ms for a get and 1.4 for a sum.
  So one that is late hardly catches up, and that is the p99. Sixteen lanes serve 153,000 on 9.2 cores, and are as late: the senders have the same 32 cores.

## What failed

By lot within one run, in percent of the rate. Standard errors are 0.2 to 1.3, but 2.2 for Halcyon's bound threads.

| Series | Idea | Halcyon 4×8 | With 200 µs of work | `libarmci` | Gets of 4 KiB |
|---|---|--:|--:|--:|--:|
| B, C | A lane's thread yields after each turn | 0 | −4 | −1 | +4 |
| B | A lane reads its inbox before its sockets | +1 | 0 | −1 | |
| B | One socket in a turn | 0 | −1 | −1 | |
| B | Stand in after 5 µs, not 40 | 0 | 0 | −1 | |
| B | Ranks sleep, and never poll | −32 | −16 | −31 | |
| B | Start gets from other nodes early | | −8 | | |
| C | One rank and one lane bound to each core | −3 | 0 | +1 | +1 |
| C | Only moved there now and then | +3 | −1 | 0 | 0 |
| A | *Unsound:* no order between a target's shards | −1 | | | |

Whole runs of 200,000 tasks, in thousands of operations/s. These are hints, since one variant's runs differ by 5%.

| Series | Idea | Shape | Without | With |
|---|---|---|---|---|
| B | A rank does not wait for the slot of a partial sum | 4×8 | 436, 413 | 448, 424 |
| B | | 16×16 | 260 | 244 |
| B | Each node has the hottest partial sum on another lane | 4×8 | 436, 413 | 439, 424 |
| B | A quarter of the slots: the fold takes 22 ms, not 55 | 4×8 | 436, 413 | 440, 436 |
| A, B | Two lanes | 16×16 | 244; 260 | 262; 254 |
| B | Four lanes, without waiting for slots | 16×16 | 244 | 245 |
| A | Four lanes, not eight | 4×8 | 430 | 333 |
| C | Gets on ranks' own sockets | 16×16 | 242 | 230 |
| C | The same | The agent | 119 served | 104; 114 with any lane answering |

By lot again (`4fbd6fef`): at 16×16, time slices of 3 or 30 ms for the lanes changed nothing, waiting for all of a claim's gets at once gained 1%, and starting them only 4 tasks ahead lost 4%.

## Large puts

Blocking puts of 1 MiB at 4×8 spend two fifths of the cores on their five passes over the bytes, while their lanes are idle for a third of the time (B). A rank [waited behind three pieces](shapes-against-peers.md), a number that was chosen before the crew.
These are percent of the rate with three, by lot (`1659e96c`, `4fbd6fef`). The host took up to 7% of the cores.

| Pieces under way | 1 | 2 | 4 | **6** | 16 |
|---|--:|--:|--:|--:|--:|
| Puts of 256 KiB | | | +6 | **+13** | +15 |
| Of 1 MiB | −20 | −8 | +8 | **+12** | +10 |
| Of 16 MiB | | | +5 | **+10** | +8 |
| Accumulates of 1 MiB | | | +7 | **+10** | +6 |

So it is six. Mirrored puts and 4×2 were not timed again. More polling and a thread for each lane gained nothing. Nor did copying with `rep movsq` or with prefetches, on either side, up to 1 MiB.
At 16 MiB the target's stores gained 2 to 6% from those or from passing the cache, which we left.

## The fold

A fold took 1.2 s of a run of 20 s on 64 real machines. Each node fills its last slots with other blocks, so a set can have scores of them. Its rank made one round trip for each to stage it, and another to commit it.
It reads 32 ahead across all blocks of a set instead, in 2 MiB that it does without if it must. A set that has lost slots still goes block by block.

On one machine there is little to gain: the two steps took 48 ms at 16×16 against 62, and 17 to 20 at 4×8 against 19 (B). **The gain behind long round trips is expected, and not measured.**
Nearly half of a fold at 4×8 is the freeing of the slots' small pages: without that it took 37 ms against 67, in one run each.

## All together

Whole runs by turns, with seeds 1, 2 and 3, all verified. `16a35f2f` also has other work of the same day. An earlier series, whose host took up to a third of the cores, is left out.

| Thousand operations/s, or GB/s | `9243b656` | `16a35f2f` |
|---|---|---|
| Halcyon 16×16 | 203, 225, 221 | 241, 230, 240 |
| Its µs of processor time for each | 117, 108, 109 | 95, 101, 98 |
| Uniform | 161, 175, 168 | 180, 168, 168 |
| `--full-precision` | 178, 169, 152 | 173, 166, 156 |
| Halcyon 4×8 | 330, 362, 390 | 365, 401, 421 |
| `libarmci` 4×8 | 294, 248, 307 | 297, 302, 303 |
| Puts of 256 KiB at 4×8 | 14.9, 14.5, 16.1 | 16.8, 17.1, 17.2 |
| Of 1 MiB | 16.0, 15.5, 17.1 | 17.2, 17.6, 17.3 |
| Of 1 MiB at 4×4 | 15.4, 16.6, 19.4 | 16.9, 16.7, 16.7 |
| Blocking gets of 4 KiB; in a second series | 2.32, 2.30, 2.51; 2.21, 2.30 | 2.17, 2.30, 2.14; 2.11, 2.05, 2.37 |

Nothing here explains a gain for Halcyon at 4×8, and its ranges overlap. Small blocking gets may have lost 5%, for a cause that we did not find.

Against the best peer, `scripts/compare --quick` ran **once,** with seed 1:

| `16a35f2f` | Ratio | Goal |
|---|--:|--:|
| Halcyon: 4×8; with 200 µs; 16×16 | 1.85; 1.47; 1.66 | 3; none; 2.2 |
| `libarmci`: 4×8; with 200 µs; 16×16 | 1.53; 1.40; 1.29 | 2; 1.7; none |
| Blocking gets of 1, 4 and 16 KiB | 0.41, 0.66, 0.70 | 1 |
| Blocking puts from 256 KiB | 0.64 to 0.77 | 0.9 |

The last two rows are worse than on earlier hosts, by more than the runs by turns explain.

## Wrong guesses

- That ranks which share a core explain the 170 µs of a reply. With every thread bound, it is 214. The rank waits for the lane on its core, which has work.
- That waiting for slots costs what it takes: 9% of the ranks' time at 16×16. Other ranks use the cores meanwhile. It may still cost on a network.

## Not built

- **A waiting rank that serves gets.** A blocking get of 4 KiB takes 50 µs, and such a rank would save its two switches of thread. But a rank that stops after it has read a request holds up the one that asked, for the 100 ms until that turns to its agent.
- **Gets that name the checksum of a cached copy,** and are answered with "unchanged". Unsealed hot blocks would then cross the network once. We estimate 7% for `libarmci` on one machine, and half of its gets' bytes on a network.

## Each missed goal, and its cause

| Goal | Cause |
|---|---|
| Halcyon at 3 times the best peer at 4×8, and at 1.6 rooflines | The cores work for four fifths of the time, and half of the lanes' share is the price of packets. [Free additions would give 2.4](cost-of-an-operation.md) |
| At 2.2 times at 16×16 | The lanes are 90 to 100% busy, and more of them find only hyperthreads |
| `libarmci` at 2 and 1.7 times | With [its load spread](any-lane.md), the cores are the limit, and [TCP takes two fifths of them](crew.md#wrong-guesses) |
| Small blocking gets level with the best peer | [Two threads for each get](shapes-against-peers.md), where the peer has one. The figure for 1 KiB also has [a slow first 40 ms](plain-transfers.md) |
| Large puts at 0.9 | Five passes over the bytes. They are [no slower than in the release](plain-transfers.md) |
| The agent's p99 under 10 ms on 6 cores | A request costs 65 µs where 6 cores allow 50, and the offered rate is nine tenths of the most, so a late sender hardly catches up |
