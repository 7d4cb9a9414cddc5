# What the crew had cost plain transfers

**Problem.** Against the peers, small blocking gets and large puts [had fallen](legs-of-a-request.md#all-together), for no known reason. So we timed all of `armci_shapes` by turns with the release, `6bee394d`.
Large puts had lost nothing, so the host or the peer had changed. But **gets of 64 and 256 KiB had lost up to half, and writes of up to 64 KiB up to a third.** Nobody had timed those since [the crew](crew.md).

**Outcome.** There were three causes. Each is mended where that costs Halcyon nothing, and **that wins back only part of the loss.**

**How it was measured.** On 32-core EPYC virtual machines, at 4×8 with emulated nodes, by `bench/turns` in the commits below. Each series has three runs by turns, and every run that is quoted verified. A shape runs for 25 to 40 ms.
Rates are GB/s, and a column of several shapes is their geometric mean. One whole series is left out, since its host took half of the cores away.

## The loss

| Series A (`01862026`) | `6bee394d` | `12cdf7df` |
|---|---|---|
| Blocking gets of 1 KiB, the job's first shape | 0.53, 0.61, 0.50 | 0.21, 0.36, 0.29 |
| The same for 100 ms | 0.47, 0.57, 0.58 | 0.47, 0.49, 0.53 |
| Of 16 KiB, for 100 ms | 6.9, 7.2, 7.2 | 7.7, 7.4, 7.8 |
| Of 64 KiB | 20.9, 21.1, 21.5 | 16.2, 15.3, 16.0 |
| Of 256 KiB | 37.1, 37.4, 45.9 | 23.3, 19.6, 20.5 |
| Blocking puts of 1 KiB | 2.4, 2.4, 2.2 | 1.6, 2.1, 2.3 |
| Of 64 KiB | 14.6, 20.8, 22.2 | 13.8, 17.5, 15.1 |
| Of 1 MiB | 16.9, 15.5, 16.7 | 15.3, 18.9, 17.8 |
| A lone rank's puts of 1 KiB | 0.17, 0.18, 0.19 | 0.10, 0.18, 0.13 |
| `small`, millions a second | 2.7, 3.3, 3.0 | 2.2, 2.9, 3.4 |
| `libarmci` with 2 ms of work, thousands | 34, 39, 39 | 41, 41, 41 |
| Halcyon 4×4, thousands | 211, 312, 315 | 292, 324, 314 |

The host took up to 9% in the first pair.

## The causes

Series B (`c0db3476`) switched six changes off, which gave most of the release's rates, and then put each back alone. These are medians.

| | Blocking gets of 1 and 4 KiB | Of 256 KiB | Windows of gets of 64 KiB | Writes of 1 and 4 KiB | Of 64 KiB | From 1 MiB |
|---|--:|--:|--:|--:|--:|--:|
| `6bee394d` | 1.06 | 35.7 | 32.8 | 4.1 | 18.5 | 15.7 |
| All six | 0.91 | 19.3 | 19.3 | 3.1 | 14.9 | 15.8 |
| None | 0.82 | 39.0 | 31.4 | 3.6 | 18.1 | 13.9 |
| Stand-ins | 0.74 | **22.1** | **20.9** | 3.4 | **15.1** | 14.3 |
| Sleeping in `pselect` | 0.75 | **26.0** | **23.7** | 4.0 | 18.0 | 14.6 |
| Kept copies | 0.82 | **28.8** | 27.3 | 3.7 | 19.1 | 14.0 |
| Lanes that share a thread | 0.72 | 32.9 | 31.2 | 3.8 | 18.2 | 14.3 |
| Ranks that poll longer | 0.75 | 36.9 | 30.4 | 3.5 | 17.6 | 13.5 |
| No pacing | 0.78 | 35.5 | 34.9 | 3.9 | 18.8 | 15.1 |

The figures are measured, and these reasons inferred. The quick runs are those in which a rank and the lane that serves it share a core's cache. Linux brings the two together when one wakes the other
from an epoll, but passes no such hint to a thread that watches the epoll from outside. A stand-in then does the lane's work on another core. And a kept copy doubles the bytes that must stay in the cache.

## When to stand in

Stand-ins are for a core that computes. So each rank notes how long it works between two waits. Below a threshold nobody stands in, and a thread with only its own lane sleeps in that lane's epoll.
A node whose ranks do not wait at all counts as computing.

Series C (`576720b8`) had a restless host, so this has only the runs in which it took at most 5% for transfers, and 1% for the rest.

| Threshold, µs | 0, as before | **100** | 160, and no copies over 128 KiB | 5,000 | `6bee394d` |
|---|---|---|---|---|---|
| Blocking gets of 64 KiB | 11.8, 13.3 | 17.7, 16.8 | 14.8, 14.9 | 14.3, 14.8, 16.6 | 8.9, 18.5 |
| Of 256 KiB | 18.7, 16.7 | 21.1, 24.1 | 32.5, 34.2 | 26.6, 27.3, 28.4 | 29.8, 33.1 |
| Windows of gets of 64 KiB | 19.1, 21.0 | 19.4, 24.4 | 24.8, 28.8 | 25.8, 28.5, 30.2 | 30.8, 31.9 |
| Writes of 1 and 4 KiB | 3.0, 3.6 | 3.3, 3.8 | 3.4, 3.4 | 3.0, 2.6, 3.5 | 3.9, 3.9 |
| Of 64 KiB | 12.6, 15.4 | 14.1, 16.1 | 16.4, 16.8 | 16.1, 13.8, 17.8 | 16.8, 18.3 |
| Halcyon, thousands | 358, 358 | 376, 357 | 322, 343 | 343, 344, 317 | |
| With 200 µs of work | 176 | 176, 187 | 187 | 141 | |
| `libarmci` | 283, 284 | 299, 305 | 321, 304 | 337, 319 | |
| With 200 µs of work | 196, 197 | 180 | 193 | 159 | |

A threshold of 160 µs nearly restores the transfers, but Halcyon works for about that long, and loses 4 to 10%. So it is 100, and no copy over 128 KiB is kept. Those two were not timed together.
Simply waiting 300 µs before standing in, without kept copies, gave only 24.4 for gets of 256 KiB (B).

## What is left

- Windows of gets of 64 KiB are still a quarter to a third below the release, and writes of up to 64 KiB 2 to 16%. A rank's own copying counts as work. Timing only what it does outside the library would tell the two apart better, at two readings of the clock for each call.
- The first 40 ms of a job's small gets are slower than in the release, and none of the six changes is the cause.
- For some 20 ms after bulk writes, a lone small write to a node that only serves takes up to twice as long. That goes if each lane keeps a polling thread (`9b99fabf`), which would cost such a node its cores.

## Wrong guesses

- That the two figures which had fallen against the peers were the regression. The worst loss was in rows that had no goal.
- That unpaced connections or longer polling were to blame.
