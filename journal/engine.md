# Lanes for wide nodes, and a pool of threads

**Problem.** A lane is at once a thread, a set of shards and a set of connections. So a request waits for the one thread whose
core may be computing. And a node of 64 or 128 ranks got one or two lanes, which were the limit while most cores idled.

**Outcome.** Wide nodes get more lanes, which gains 2.3 to 2.9 times. A pool in which any thread runs any lane was built, and passes
its tests. It gains 1.2 to 1.4 times with 200 µs of work in each task, but loses elsewhere, so **it is not in the product**.
`18368692` has it, and `git revert 71a7342e` brings it back.

**How it was measured.** On 32-core EPYC virtual machines over loopback, by `bench/pool-trial`, which is in that commit. Each figure is
one verified run of a second, in thousands of operations/s, and old and new took turns three times. Series A and E had quiet hosts. In B, C
and D the host took up to a third of the cores away, and one variant ran at anything from 29 to 339. Of those only runs that lost
little are quoted, as single figures: they are hints.

## The number of lanes

| Series | Shape | The old default | 4 lanes | 6 | 8 | 16 |
|---|---|---|---|---|---|---|
| E | 2×128 | 129, 139, 136 (2 lanes) | | | **312, 311, 291** | |
| E | 4×64 | 102, 96, 75 (1 lane) | | | **276, 286, 266** | |
| A | 2×128 | | | 274, 252, 290 | **335, 326, 318** | 321, 324, 331 |
| A | 4×64 | | 280, 266, 268 | 253, 264, 250 | **296, 300, 288** | 253, 245, 242 |
| B | 2×96 | | | 305 | **308** | |
| B | 4×32 | (217 with 2 lanes) | 293 | | **302** | |
| B, D | 4×16 | **141** (1 lane; 248 with 2) | 329 | | 350 | |

The rule (`core/view/lane_count.h`) adds two cases. Any node gets a lane for each 16 ranks, up to half of its cores and up to eight.
Within one machine, a node of 32 ranks or more gets eight if it has eight cores. Nodes of 16 ranks keep what they had.

- **What lost:** eight lanes for every node with eight cores (`1d03530d`). It would more than double 4×16. But at 3×16 behind a
  loopback of 8 Gbit/s, an operation took 198, 192 and 179 µs of CPU against 111, 109 and 104, at the same rate. That run had the pool too,
  which costs nothing there with one lane. The lanes probably poll while the link is the limit; once they do not, try this again.
- Six lanes were slower than four at 4×64, but level with eight at 2×96. We guess that the lanes should divide a node's ranks.
- **Not measured:** wide nodes on a real network. There 128 ranks get eight lanes instead of four, and so twice the connections.

## The pool

A lane is *held* by the thread that takes its turn, *kept* by the one that ran it last, or *parked*. One word says which. A thread
that polls takes over any kept lane that has gone unseen for a while. A thread parks its lanes before it sleeps: their epolls are
armed, for one shot, in an epoll on which all threads sleep, and a timerfd stands for each one's deadline. A thread that falls
behind wakes another, and so does the conductor if a keeper is held up. There are as many threads as lanes, and `src/core` is unchanged.

The switches are in `c36ef0e0`. "60/200" means that a thread with no lane takes one over after 60 µs, and any other after 200.

| Series A | 4×8 | Its CPU, µs | 4×8, 200 µs of work | Its CPU |
|---|---|--:|---|--:|
| A thread for each lane | 331, 356, 391 | 74 | 125, 127, 136 | 198 |
| Pool that never takes over | 383, 360, 358 | 73 | 129, 126, 126 | 206 |
| 20/60 | 360, 362, 338 | 80 | 152, 158, 159 | 173 |
| 60/200 | 338, 364, 363 | 78 | 161, 166, 166 | 168 |
| 20/60, and threads that poll take parked lanes too | 351, 394, 349 | 70 | **171, 174, 180** | 148 |
| 20/60; threads are woken sooner, and poll on after any take-over | 339, 387, 356 | 78 | 142, 153, 147 | 179 |
| 20/60 with **4 lanes and 8 threads**, woken sooner | 349, 369, 357 | 69 | **171, 169, 178** | 155 |

At 20/60, 16×16 gave 206, 208 and 209 against 186, 210 and 202, and 2×128 gave 318, 336 and 327 against 335, 326 and 318.

| Series E | A thread for each lane | 60/200 | Only a thread with no lane takes over | None takes over |
|---|---|---|---|---|
| 4×8, 200 µs of work | 121, 121, 119 | **152, 145, 142** | 129, 120, 122 | 124, 124, 122 |
| 4×8, uniform | 292, 301, 289 | **279, 264, 262** | 303, 284, 264 | 289, 279, 283 |
| One agent of 16 lanes, offered 120,000/s of 64 KiB: served | 104, 108, 107 | **70, 63, 67** | 70, 68, 64 | 69, 70, 65 |
| The same, unpaced | 127, 134, 134 | 106, 93, 102 | 104, 103, 101 | 107, 104, 104 |
| Offered 120,000/s of 4 KiB: p99, ms | 1.5, 1.1, 1.7 | **70, 79, 85** | 62, 170, 81 | 27, 20, 114 |
| Its cores | 7.5, 7.4, 7.2 | 6.3, 6.2, 6.3 | 6.5, 6.6, 6.4 | 6.3, 6.4, 6.2 |
| 3×16 behind 8 Gbit/s, one lane: CPU, µs | 114, 109, 103 | 104, 109, 104 | | |

The finished pool is 60/200, and takes parked lanes. In the one quiet pair of series D, old against new: 4×8 296 and 294; with 50 µs
216 and 229; with 200 µs 117 and 139; uniform 265 and 205; 16×16 192 and 198; 4×64 286 and 287; the agent at 64 KiB 111 and 75. Blocking
gets and puts of 1, 16 and 256 KiB with a fixed partner were between 0.97 and 1.10 of the old. It was not run on [the rig](rig.md) for figures.

The tests of half-failures, scheduling, idleness and `inspect` pass with it, also under ThreadSanitizer, and those of limits without.
Somebody else ran 217 tests on it, its own two under ThreadSanitizer, the history check, and Halcyon 21 times with kills, pauses and about
1,200 stops of single threads. That found no fault in the agent, and two that the commit mends: a test lacked two includes, and the check
stuck a lane by stopping one thread, which in a pool may hold none. Four idle agents took 1.3 to 2.2% of a core in all, against 1.2 to 1.7%.
AddressSanitizer, clang and the linters were not run.

## Wrong guesses

- We expected taking over to be the risk, and parking to be free. But the agent loses its third with no take-overs at all.
- We expected fewer polling threads to be better. The gain needs threads that already keep a lane to take another: without
  that, nothing is left of it. The same take-overs cost uniform traffic up to a tenth.
- The first series timed each blocking transfer for 16 ms, which showed only noise.

## What is left, in order

No profile was taken, so the causes are inferred from the variants above.

1. **Sleep in the lane's own epoll.** What all losing variants share is the way to sleep and wake. Every packet of every lane takes the
   lock of the shared epoll; a wake-up costs two more system calls; and whichever thread slept last gets the lane, on a core that has
   none of its data. The pool also used no more cores while it fell behind, so lanes may wait for a thread. Give each lane a home
   thread that sleeps as it does today, and keep the take-overs between threads that are awake, which is where all the gain is.
   Mind that a lane whose home thread has stopped must then be either served fully or reported. If others serve it only when a roll
   call wakes them, it is slow for ever, and never stuck.
2. **More threads than lanes.** Four lanes with eight threads matched eight lanes, on half the connections. That is the way to
   the same gain on a network, where a node has two lanes. The launcher's count of threads must follow.
3. **Take a lane over only if it has work,** and its keeper has lost its core and is not merely in a long turn. That may win back uniform traffic.
4. Without work in a task no variant gains: 4×8 stays near 360, at 70 µs or more of CPU for an operation. So the next bottleneck
   there is the cost of an operation, probably its packets, and not who runs it.

Before any pool goes in:

- Its paragraph in `docs/data-path.md` says 60 to 200 µs. That holds only while another thread is awake; otherwise it is the conductor's
  next turn. And a thread that stops just after it was handed a lane sticks that lane too.
- The pool takes a descriptor more for each lane and three for itself, which the launcher's count leaves to its margin.
- It fails at the start if the kernel has no room for its watches, where a `Poller` tries again.
- `docs/architecture.md`, `docs/glossary.md`, `core/lane/lane.h`, `scripts/lint-exempt` and the help of `FERRY_LANES` name `LaneThread`, or call a lane a thread.
