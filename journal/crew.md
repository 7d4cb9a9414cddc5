# Who runs a lane

**Problem.** Each lane had one thread, which alone could run it. So a request waited while that thread's core computed: with 200 µs of
work in each task, Halcyon at 4×8 reached a quarter of what its cores allow. And each lane's thread polled and woke by itself, so
lanes were dear. A node of 16 ranks got one, which served 21,000 requests/s of 64 KiB, and 4×16 ran at under half of its best.
[A pool of threads](engine.md) had mended the first, but lost a third on a saturated agent and a tenth on uniform traffic.

**Outcome.** Five changes, each measured below: stand-ins, ranks that poll longer, lanes that share a thread, no polling while ranks
wait long, and more lanes within a machine. The agent of 64 KiB requests nearly keeps up, but not on 6 cores, nor within 10 ms.
**The price:** small requests take four times the CPU on eight lanes as on one.

**How it was measured.** On quiet 32-core EPYC virtual machines, over loopback, by `bench/crew-trial` in the commits below. A figure is one
verified run of 0.5 to 1.5 s, in thousands of operations/s; after a slash comes the CPU for one, in µs. Variants took turns. Each series had
another host. **One variant's runs differ by a tenth, so the single runs of A and B are hints.** `libarmci` ran under one `mpirun`, without
emulated nodes or a peer beside it.

| Series | Commit | Runs | "Before" is |
|---|---|---|---|
| A | `2b8f4b74` | 1 | `b21dac4f` |
| B | `d9c2a78f` | 1 | `0f98317e` |
| C | `681487ac` | 3 | The same build with the changes switched off. Both also have a larger cache and unpaced connections |

## All together

| Series | | Before | After |
|---|---|---|---|
| C | Halcyon 4×8, 200 µs of work | 126, 123, 124 | **185, 175, 176** |
| C | Uniform | 269, 281, 263 | 328, 337, 284 |
| C | `--full-precision` | 243, 258, 229 | 227, 247, 253 |
| B, C | 4×16 | 153 | **365, 358, 343** |
| C | 16×16 | 198, 218, 212 | 221, 213, 209 |
| C | 4×64 | 323, 303, 299 | 304, 290, 290 |
| C | 3×16 behind 8 Gbit/s | 52/96, 51/93, 52/91 | 50/94, 51/90, 52/90 |
| B | 4×8, Zipf | 315 | 374 |
| A | 2×128 | 294 | 295 |
| B | `libarmci` 4×8 | 285 | 310, 290 |
| B | With 200 µs of work | 171 | 196, 192 |
| B | Its blocking gets of 1 and 16 KiB, by their rate | 306, 736 | 317, 702; 301, 712 |

Only the figures of series C for 4×16 and the capped link had the final thresholds for sharing a thread.

## Against the peers

This has the crew and [the cheaper operation](cost-of-an-operation.md) together. It is `scripts/compare --quick` on a quiet host, three runs by turns with one seed, all verified.
The rate is the median in thousands of operations/s, and each ratio is to the best peer of its own run.

| | `ecee67b3` | Ratios | `b564ce78` | Ratios | Goal |
|---|--:|---|--:|---|--:|
| Halcyon 4×8 | 361 | 1.68, 1.66, 1.67 | 420 | 2.09, 1.85, 1.97 | 3 |
| With 200 µs | 144 | 1.03, 0.98, 1.00 | 213 | 1.40, 1.43, 1.40 | |
| 16×16 | 214 | 1.51, 1.60, 1.48 | 208 | 1.44, 1.54, 1.47 | 2.2 |
| `libarmci` 4×8 | 297 | 1.40, 1.32, 1.38 | 325 | 1.61, 1.55, 1.59 | 2 |
| With 200 µs | 171 | 1.19, 1.18, 1.18 | 201 | 1.29, 1.31, 1.35 | 1.7 |
| 16×16 | 176 | 1.15, 1.26, 1.24 | 179 | 1.24, 1.34, 1.30 | |

## Stand-ins

A lane has a lock, which nobody waits for. A thread that polls and finds nothing takes a turn of any lane that has had none for 40 µs,
and goes on with it until its runner is back. That includes lanes whose runner sleeps, since a thread that has been woken may not get a core.

The earlier pool slept in one shared epoll. Here a thread sleeps in `pselect` on the epolls of its own lanes, and holds no lock meanwhile.
Nothing is registered while it is awake, and a lane wakes the same thread each time. The pool's losses did not come back: one agent of 16 lanes
served 151 unpaced, against 133 before (B). `ppoll` would be simpler, but it refuses more descriptors than the limit on open files.

| Halcyon 4×8, 200 µs | Before | No stand-ins | After 10 µs | **40 µs** | 150 µs | 40 µs, one turn only | Lanes share threads too | 4 lanes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| A | 108 | 113 | 146 | **157** | 149 | 146 | 125 | 139 |
| B, with ranks that poll longer | 119 | 139 | | **185** | | | | |

So while ranks wait briefly, and there is a core for each lane, every thread stays awake: nobody knows whose core will be free next.

## Ranks that poll longer

A rank with a core of its own polls if it usually waits under `FERRY_SPIN`, and not only under a third of it. With 200 µs of work that took
176, 173, 169 to 185, 175, 176 (C), and 151 to 185 (B). Three times `FERRY_SPIN` gave no more (182).

## No polling while ranks wait long

Behind a full link a lane's messages still come at short intervals, so it polled. But its ranks wait milliseconds, and gain nothing. They
leave their mean wait in the node's memory, and the agent does not poll while that is over 1.5 times `FERRY_SPIN`.

| 3×16 behind 8 Gbit/s, CPU | Before | With the rule | `FERRY_SPIN=0` |
|---|--:|--:|--:|
| One lane (A) | 98 | 84 | 82 |
| Eight (B) | 211 | 124 | 115 |
| Four (C) | | 108, 106, 101 | 102, 94, 93 |

So polling adds 6, 13 and 9% (with the looser thresholds below), where it added 20% here and 30% on a busy machine. The first threshold, two thirds of `FERRY_SPIN`, also ended polling at 4×16, whose cores
are idle: 247 against 360 (A).

## Lanes that share a thread

Every 2 ms some thread packs the lanes onto as few threads as their loads allow. Two thresholds say up to which load a thread takes
another lane, and from which it gives one up.

| Series C | 60% and 90% | **90% and 98%** |
|---|---|---|
| 3×16 behind 8 Gbit/s, CPU | 108, 106, 101 | **94, 90, 90** |
| One agent at 120,000/s of 4 KiB, cores | 6.3, 6.1, 6.0 | **3.9, 3.9, 3.9** |
| Of 64 KiB, p99 in ms | 77, 65, 81 | **49, 28, 25** |
| 4×16 | 370, 381, 345 | 365, 358, 343 |

With no sharing and no polling, eight lanes behind the link took 142 µs against 121 (A). At 4×64 sharing changes nothing (295, 308, 281 without).

**A long turn** in one lane must not hold up the others of its thread. The first design let a resting thread take only its own lane back. A test
showed the gap: the held-up thread's *own* lane had nobody, and would have been reported as stuck. Any lane now leaves a thread that has been in one turn for 10 ms.

## The number of lanes

| Lanes | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| 4×16 | 143/54 (B) | | **370/64, 381/62, 345/69** | 342/80, 326/83, 316/85 | 334/85 (B) |
| 9×16 | 189/90, 196/80, 214/76 (before) | | 217/117, 255/105, 216/116 | **191/126, 204/122, 202/124** | 202/130, 208/128, 195/134 |
| 16×16 | **221/112, 213/115, 209/118** | 219/125, 234/120, 214/131 | 183/147 (A) | | |
| One agent of 9×16 at 120,000/s of 64 KiB: served | 21 | | | **119, 119, 120** | 119, 120, 120 |
| Its cores; p99 in ms | | | | **7.5 to 7.9; 49, 28, 25** | 8.6 to 9.0; 77, 20, 20 |
| Of 4 KiB: cores; p99 in ms; unpaced | 1.0; 1.7; 311 (B) | | | **3.9; 1.1; 1,180 to 1,300** | |

All is series C unless it says otherwise, and the default is bold. Halcyon's rows had the looser thresholds.
Within a machine a node gets a lane for each 16 ranks of the *other* nodes, from four to eight,
while the machine has at most 600 connections. Those numbers are fitted to this table.

**The trade.** At 9×16, eight lanes serve over five times the large requests of one lane, and four times the small. But they take 3.9 cores for small
requests that one lane served on one, and Halcyon takes half as much CPU again at the same rate. Four would suit Halcyon better there, but cannot serve
the large requests. We took the default that does not stall. The cause is that each lane has its own connections: eight lanes find one request in
a packet where one finds many, and sharing a thread does not mend that.

The rule at first covered smaller nodes too, which we had not timed. CI then found that 8×12 outgrows its slack of 96 MiB in a pause on a full machine: by 87 to 101 MiB in all with
four lanes, 75 to 85 with one, and 62 to 80 at `ecee67b3`. So it begins at 16 ranks. Wider nodes still pay for their lanes' queues, which are not taken at the start.

On a network nothing changed. A node of 16 ranks has one or two lanes, which [were best on real links](real-machines.md). That was not measured again.

## A spoilt series

The last series (`d6bd3e5b` against `0f98317e`) had a host that took cores away, so that one variant of 4×8 ran at anything from 50 to 313. It is the only one with these rows.

| | Before | After |
|---|---|---|
| 4×8, 50 µs of work | 218, 63, 195 | 300, 295, 261 |
| 256×16; its longest stall, s | 42, 41, 23; 2.3, 1.1, 2.4 | 33, 26, 49; 1.8, 3.4, 1.8 |
| 3×16 behind 8 Gbit/s; its longest stall, ms | 51, 52, 51; 25, 26, 25 | **30, 29, 47; 216, 221, 73** |
| An idle agent of 9×16, % of a core | 1.0, 0.8, 0.8 | **2.1, 1.9, 0.9** |
| At 1,000 requests/s | 12, 11, 14 | 21, 19, 22 |

- A thread that had rested took its waits for short, and polled at its next wake-ups. With that mended, an idle agent took 0.8 to 0.9% on an overloaded machine,
  against 0.6 to 0.8% before the crew. But it took 0.9% there without the mend too. A light load still costs about 1.6 times as much.
- The loss behind the link did not come back on that machine: 46, 49, 47, 49 against 41, 46, 46 at `ecee67b3`, with stalls under 40 ms. Nor did A, B or C have it.
  Either the host struck just those runs, or four lanes suffer more from lost cores than one.

## What failed

| Idea | Result |
|---|---|
| Send replies to ranks' own gets outside the lane's turn, by any thread (`5ab3183e`; two of its three tests fail, and were not looked into) | `libarmci` 309, 304 against 310, 290; with 200 µs 203, 199 against 196, 192 (B). Reverted |
| Doze for 50 µs after work, to gather batches | 4×16: 244 against 247; CPU behind the link 128 against 120 (A) |
| Poll for only 30 µs | The agent of 64 KiB: 115 on 9.1 cores, against 118 on 9.2 (B) |
| 60 `pause` instructions before each yield | With 200 µs: 141 against 170 (A) |
| Bind the threads to cores; and the ranks too | With 200 µs: 170 and 162 against 170. Without work 378 and 369 against 305, but a later unbound run gave 403 (A) |
| Stand in once before each sleep | 4×64: 303, 296, 278 against 304, 290, 290 (C) |

## Wrong guesses

- We reckoned that the hottest block's lane bounds `libarmci`, since it gets about the 21,000 gets/s that one thread can serve. Taking the sending
  off that lane gained nothing. A profile at 118 µs an operation has 42% of the cores in TCP and about 30% polling.
- We expected a thread's load to say how many threads are needed. But load is elastic: a thread with less to do has smaller batches and pays for more wake-ups, so
  a loose rota keeps itself busy.
- We expected the agent of 64 KiB to waste its cores on polling. It polls for about 6%. Sending takes 46% and receiving 22%, and on loopback
  the sender also does the receiver's TCP, and wakes it. A request costs 65 µs, and 6 cores allow 50.

## What is left

1. **Connections that lanes share,** at least for small messages. That would remove the trade above, and allow more lanes on a network.
2. The p99 of the agent of 64 KiB. With 16 lanes it has a third to spare and is still late. The cause is not known.
3. Blocking gets of 1 to 16 KiB gained nothing. A waiting rank that serves gets itself was not built.
4. 4×64 is 4% slower in each of three pairs, at 5% less CPU. Polling there won part of that back in one run (297 against 281, and 306 before).
5. A thread that is held up while it stands in is relieved only when some other thread wakes: for any request on another lane, or else at the next roll call.
