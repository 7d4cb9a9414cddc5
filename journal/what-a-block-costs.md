# What a block costs

**Problem.** [The series against the peers](against-peers.md) at `cd640f2` missed its goals for Halcyon, `libarmci` and one busy agent. It also left
two riddles: lending's gain at 16×16 did not show, and `libarmci` and some large transfers seemed slower than at `d9f0e9b`.

**How it was measured.** On a 32-core EPYC with Linux 7.3, beside other work. Whole runs there differ by more than any effect below.
So a trial build read its switches from shared memory, and they were flipped at random every 0.2 s *within one run*. A ratio is the median
of 7 to 25 such pairs, and its standard error is 0.01 to 0.04. CPU times are of the steady state, without the start and the fold, so they are
lower than Halcyon's own figure. Halcyon had 16 or 32 MiB a rank. The switches were not kept.

Most runs had half the shape on 16 cores from which the other work was pushed away: 4×4 stands for 4×8, and 8×16 for 16×16. That
matters. On shared cores, short time slices seemed to gain a sixth, and on our own they gain nothing.

## Why lending did not show

We suspected the emulated nodes, which count as machines. That was wrong. The favour for mirrors goes by the kernel, so it applies there too.

| Switched off | Shape | Rate | CPU, µs an operation: on; off |
|---|---|--:|--:|
| Flow control | 16×16, emulated | 1.00 | 75.4; 75.2 |
| | 8×16, emulated | 1.00 | 57.1; 56.4 |
| Lent replies, and the favour | 16×16, emulated | 0.96 | 75.4; 76.7 |
| | 16×16, `ferry run` | 1.00 | 74.0; 74.6 |
| Those, and lending below 32 KiB | 8×16, emulated | 1.01 | 56.1; 57.1 |
| | 8×16, `ferry run` | 0.94 | 51.8; 53.6 |

**On this processor all of lending saves 2 or 3% of the CPU, under either launcher.** In profiles, sending was 20.7% at `d9f0e9b` and is 20.3% now.
The kernel's copy and the clearing of its pages were 4.5%. A second system call and the look-up of each lent page take most of that back.
Whole runs at 8×16 agree: 172, 184 and 175 thousand operations/s then, and 173, 173 and 172 now. Under `ferry run` it was 195 and 211, against 184 and 192.
We could not repeat the 21% of [the earlier machine](lending-replies.md), and do not know how much of it was that host's noise.

## Halcyon with more ranks than cores

**The lanes are the limit.** At 8×16 each was running 96% of the time, while 2.7 of the 16 cores idled. At 16×16 a lane's time is a third
packets through the kernel, a tenth waking ranks, a tenth copying from sockets, and 7% adding. The rest is spread thinly.

| Remedy, at 8×16 | Rate | The agents' CPU, µs | Why it is not in the code |
|---|--:|--:|---|
| Cork each socket for a turn | 0.88 | 33.8 → 39.0 | It sends 29% fewer packets, and is slower. BBR probably begins to pace them |
| Cork only sums | 0.94 | 36.4 → 39.4 | The same |
| Cork, on sockets that had Reno from the start | 1.05 | 32.5 → 30.5 | Reno cost `libarmci` 8, 10 and 48%, and control by loss [crawls on a lossy link](flow-control.md#cubic-everywhere-lost) |
| Wake ranks at the end of a turn | 0.97 to 1.05 | Level | The cost is the interrupt for each rank |
| No window for sealed gets | 1.01, 1.03 | Level | |
| Two lanes (separate runs) | 1.06, 1.07 | 34.7 → 48.8 | Half the batch for each, so a fifth more CPU in all |
| A cache four times as large (separate runs) | 1.08, 1.10 | 34.7 → 30.9 | It would take half as much memory as the node exposes, and cannot give it back |
| Prefetching in copies and additions (a loop alone) | | 3.5 to 4.1 for a cold block, either way | One core's bandwidth is the limit |

Changing a *live* socket from BBR to Reno is no fair trial of Reno: it cost 8 to 11%, with new time under a lock in `tcp_write_xmit`, which we take for the pacing timer.
Reno from the start was level. Our earlier trials of cubic may have met the same.

## `libarmci`

**It is not slower than `d9f0e9b` on cores of its own.** With both alive at once and taking turns, four launches at 4×4 gave 1.00, 1.05, 0.99 and 0.97.
It is slower *beside other work*, because [a lane that polls has the usual slice](small-and-large.md), and each yield then gives a stranger more. The series had a busy host,
which may act alike.

| A lane that polls has | 4×8 beside other work | 4×4 on its own cores | Blocking gets of 16 KiB |
|---|--:|--:|--:|
| **The usual slice** | 1 | 1 | 1 |
| A short one, as at `d9f0e9b` | 1.05 to 1.16 | 0.98 | 0.52 |
| One of 1 ms | 1.10, 1.16 | 0.99 | 0.93 |
| A short one if its turns take over 12 µs | 1.07 | | 0.77, 0.81 |
| A short one for 5 ms after a long yield; for 50 ms | 0.99; 1.02 | | 0.96; 0.59 |

Whatever gains beside other work costs blocking gets, which are the weaker figure. The slice of 1 ms is the best bargain, if crowded machines come to matter more.

**In large transfers within a node we found no change.** Gets of 1 MiB spend their time in `memmove`, at either commit. In twelve launches of each,
`d9f0e9b` ran at 2.4 to 7.5 and the new code at 2.4 to 8.0, in the same units. Probably their 16 MiB fit the processor's cache or do not, by luck.
Three launches just before had shown the new code at 0.6 to 0.8 of the old, which is how a short series misleads.

**What limits it.** A third of the time goes to yielding, since a get must wait for the one lane that owns its block, and that lane shares a core.
With work in the tasks, the rank on that core is often computing. And a lane must read each reply from memory, before the rank reads it again.

| Remedy, at 4×4 | No work | 200 µs | 2 ms |
|---|--:|--:|--:|
| No flow control | 0.99 | | |
| Send replies without the first copy | 1.01 | | |
| Copy them into a buffer that is lent, and repaid by the next get | 1.01, 0.99 | | |
| Ranks always poll | 1.00 | 1.03, 1.00 | |
| Everybody polls through waits of up to 600 µs | 0.99 | 1.02 | 1.01 |
| Lanes sleep once a yield takes 100 µs | | 0.94 | |
| Lanes always sleep (with 2 ms, ranks too) | 0.66 | 0.92 | 0.95 |
| *Unsound:* lend from the segment, with no checksum by the lane | 1.14, 1.13 | 1.04 | |

Only the last gains, because the lane never touches the block. Programs store into that memory when they like, so it stays out.

## One agent at 120,000 requests a second

This was measured as 60,000 on 8 lanes and 16 cores. Each lane's waits are short enough for [the rule of polling](polling-by-measure.md), so every one polled,
and yielding was a fifth of the agent's profile. The passes do not matter: without the first copy of a reply a request took 55 µs against 57, and with unsound lending 59.

| A lane's rule | CPU for a request, µs | What else it does |
|---|--:|---|
| **As it is** | 57 | |
| Never poll, or only through waits under 100 µs | 49, 50 | `libarmci` falls to 0.67 |
| Under 100 µs, unless a rank of its node polls | 52 | One rank's gets of 1 MiB fall to 0.89 |
| Or unless a rank asks it directly | 54, from 59 | `libarmci` at 4×16, with one lane a node, falls to 0.95 |
| In those cases as before, and otherwise the lanes divide `FERRY_SPIN` | 55, from 60 | `libarmci` at 4×4 is level, but puts are slower |

The last rule is the commit "Let an agent's lanes share the time to poll unless a rank is in a hurry for them".

| Six whole runs in turn (worst) | Cores | p99, ms | Median, ms | Unpaced, thousands/s |
|---|--:|--:|--:|--:|
| **As it is** | 3.62 (3.69) | 13 (44) | 0.43 | 97 |
| With that rule | 3.28 (3.44) | 8.4 (16) | 0.87 | 100 |

The median doubles, since each hop now pays for a wake-up. And the p99 hangs on that: each sender has one request open and
1.07 ms for it, so it falls behind for as long as answers take longer. In three earlier pairs, with the machine busier, the new rule fell behind twice (p99 of 55 and 153 ms),
and the old one had 9 to 61 ms.

**We took the rule out again,** since it cost blocking puts. Their ranks wait long in a fence and so do not poll, yet each wake-up of a lane delays them.
At 4×4, puts of 256 KiB fell to 0.90 with a quarter of `FERRY_SPIN`. With an eighth they fell to 0.85, those of 64 KiB to 0.78, and a lone sender's to 0.68.
None of our rules could tell that load from this one, whose lanes see waits of the same length. An agent that must spare its cores can be given a smaller `FERRY_SPIN`.
