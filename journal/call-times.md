# The time of every call

**Problem.** Only the calls on Halcyon's path had ever been timed. A first look at the others found some that were thousands of times
slower than what a user would otherwise write. The comparison also had no wide nodes, no Halcyon with work in its tasks, and a floor
that ignored the cache and packing. And `ferry bench agent` forced 16 threads, so it hid what a user gets. This page has the figures
that later work is measured against, and why they are taken as they are.

## How the figures were taken

Commit `b815b1bb`, which is the library, agent, bindings and Halcyon of `6bee394d` with these benchmarks added. The machine was a virtual
one of 32 cores (AMD EPYC, Linux 6.18, ext4), on which nothing else ran, with Open MPI 4.1.4 and Debian 12's NumPy. Every answer was right.

    ferry bench calls --python /usr/bin/python3 --json --only '^C \S+ small '    # 3 times; likewise large, and each interface
    sudo scripts/compare WORK --quick --rounds 3 4x8 4x8-50us 4x8-200us 4x4 full-precision
    sudo scripts/compare WORK --quick --rounds 3 4x4-50us 4x4-200us 16x16 uniform polling
    sudo scripts/compare WORK --quick --rounds 3 2x128 4x64 agent
    sudo scripts/compare WORK --quick --rounds 3 transfers
    ferry bench idle                                                             # 3 times

## The table of calls

**[call-times.txt](call-times.txt) has all 722 rows,** on 4 nodes of 4 ranks with seed 1. Times are microseconds, and medians of three runs.
`worst` is the slowest run over the median, where that is above 1.5. The whole table takes 74 s.

| | Rows | Over 3 times their reference | Over 10 times | No slower than it |
|---|--:|--:|--:|--:|
| C | 148 | 44 | 21 | 43 |
| Fortran | 144 | 58 | 26 | 28 |
| Python | 227 | 162 | 119 | 5 |
| `libarmci` | 203 | 27 | 9 | 54 |

A large input has 145,998 doubles, or 1.1 MiB. These rows show the kinds of loss:

| Work | ferry, µs | Beside | Ratio |
|---|--:|--:|--:|
| Python, 65×65: `a.copy()`; `a + b` | 8,540; 10,000 | NumPy 1.3; 2.9 | 6,500; 3,400 |
| Python: one element of the rank's own tile | 102 | NumPy 0.29 | 350 |
| Python, 1528×1528: `a + b`; the same in tiles of 32×32 | 24,500; 72,900 | NumPy 2,700; 1,610 | 9; 45 |
| `ferry_buffer_alloc` and its free: small; large | 23.5; 1,200 | `malloc` 0.024; 64 | 980; 19 |
| 18,250 accesses, all open at once | 3,750,000 | One at a time 9,580 | 390 |
| Within a node, scattered words: get; accumulate | 8,110; 8,340 | A loop 205; 255 | 40; 33 |
| Within a node, rows of 8 bytes: get; put; accumulate | 472; 849; 1,740 | A loop 101; 87; 103 | 4.7; 9.7; 17 |
| A pool of 7 tasks; an empty accumulate-only phase | 15,900; 4,370 | MPI 501; two barriers 138 | 32; 32 |
| Restore, large | 22,900 | A file for each rank 822 | 28 |
| Allocate and free: small; large | 2,670; 12,400 | MPI 489; 632 | 5.5; 20 |
| Between nodes, scattered accumulates: one call each; one vector | 159,000; 25,300 | MPI 12,500 | 13; 2.0 |
| A histogram of 9,124 sums a rank | 33,800 | MPI 3,430 | 9.9 |
| Barrier; allreduce, small; large | 411; 391; 11,800 | MPI 74; 72; 2,590 | 5.6; 5.5; 4.6 |
| Each rank takes one mutex once: 16 ranks; 320 (one run) | 8,270; 469,000 | MPI 1,490; 214,000 | 5.6; 2.2 |
| A halo step of 8 KiB a side | 333 | `MPI_Sendrecv` 73 | 4.6 |
| 160 threads make 2,560 puts of 71 KiB | 122,000 | 16 threads 105,000 | 1.2 |

The last row has two states: its worst run took 8.1 times the median, and a run on a busy machine had a ratio of 24. So run it several times.
Calls of under a microsecond often differ by 1.8 times between runs, and so do their references. We did not find out why.
The rows for `ferry_tasks_unwatch`, which `6bee394d` lacks, are not in the file.

## The comparison

Thousands of operations a second: the median of three, and the worst. Halcyon is mirrored.

| Row | Halcyon | `libarmci` | Best peer | Ratios | Halcyon's CPU, µs | Floor | Floors |
|---|--:|--:|---|--:|--:|--:|--:|
| `4x8` | 337 (318) | 259 (209) | 191, MPICH | 1.76; 1.36 | 89.0 | 29.9 | 3.0 |
| `4x8-50us` | 247 (234) | 227 (185) | 166, MPICH | 1.49; 1.37 | 121.2 | 46.9 | 2.6 |
| `4x8-200us` | 139 (137) | 148 (142) | 133, MPICH | 1.04; 1.11 | 197.3 | 97.5 | 2.0 |
| `full-precision`, 4×8 | 237 (233) | | 183, MPICH | 1.29 | 127.3 | 41.4 | 3.1 |
| `4x4` | 315 (300) | 202 (164) | 174, MPI-PR | 1.81; 1.16 | 91.0 | 22.0 | 4.1 |
| `4x4-50us` | 301 (284) | 192 (185) | 167, MPI-PR | 1.80; 1.15 | 103.1 | 38.6 | 2.7 |
| `4x4-200us` | 167 (167) | 136 (134) | 118, MPI-PR | 1.42; 1.16 | 187.6 | 87.6 | 2.1 |
| `16x16` | 218 (217) | 162 (159) | 133, sockets | 1.63; 1.22 | 110.5 | 33.4 | 3.3 |
| `uniform`, 4×4 | 271 (246) | | 281, unmirrored Halcyon | 0.97 | 105.2 | 26.4 | 4.0 |
| `2x128` | 166 (164) | | 334, with 8 lanes | **0.50** | 48.5 | 26.0 | 1.9 |
| `4x64` | 128 (118) | | 318, with 4 lanes | **0.40** | 59.6 | 30.9 | 1.9 |

With 2, 4, 8 and 16 lanes, `2x128` made 168, 261, 334 and 297, and `4x64` 213, 318, 317 and 262.
At 4×4 the job has 16 spare cores here, and what polls on them counts as its CPU. On 16 cores in all, an earlier study had 41 µs against a
roofline of 15, or 2.7. So compare floors only on the same number of cores.

| Row | Figure |
|---|---|
| `polling` | 68.3 µs of CPU an operation (71.1), against 57.4 (57.5) with `FERRY_SPIN=0`, at the same rate: polling adds 19% |
| `agent`, 4 KiB | 119,900 served a second on 1.00 cores, p99 1.6 ms |
| `agent`, 64 KiB | **21,000** served a second (21,000) on 1.00 cores, p99 1.6 s. With the 16 threads that it used to force, it served about 110,000 |
| `ferry bench idle` | 0.006 to 0.007 cores |

`transfers`, contiguous and blocking, as `libarmci`'s rate over the best peer's:

| KiB | 1 | 4 | 16 | 64 | 256 | 1,024 | 4,096 | 16,384 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Get | 0.67 | 0.75 | 0.71 | 1.07 | 1.94 | 1.29 | 0.96 | 1.06 |
| Put | 2.97 | 2.58 | 1.17 | 1.10 | 0.94 | 0.83 | 0.79 | 0.85 |
| Accumulate | 2.94 | 2.44 | 1.15 | 1.23 | 0.98 | 0.87 | 0.95 | 1.26 |

## Choices

**A row is only a step.** Inputs, places and right answers belong to a *work*, which is written once and serves C, Fortran, `libarmci` and MPI.
The other way was one program that links ferry and MPI, and times the two in turn. That would resist noise better, but without MPI there would
be no table. It was not built. Python has a harness of its own, since there NumPy is both the model and the reference.

**What stands beside a call.** The first version set every call within a node beside a plain loop. A loop over 7 doubles takes 3 ns, so the top of
the table was calls of under a microsecond, at ratios of 100 to 345 that no library could reach. Small ones now stand beside MPI in shared memory.
A write to mirrored memory stands beside MPI between nodes, wherever it is aimed, since it must cross the network too.

**MPI gets its best.** It has the comparison's settings, and where there are two ways, the quicker counts: `MPI_Rget` or `MPI_Get` and a flush;
a datatype or a call for each word. We tried `MPI_Win_flush_local` after a get. Under a contended lock that gave a wrong count, which the table's
check caught, so gets do not use it. Two biases remain, both for ferry. Only Open MPI is tried, though MPICH's small blocking gets are quicker.
And C, Fortran and Python run on loopback, while MPI and `libarmci` cross a bridge. The row `start` is no fair race either, since under `ferry run`
the agents are up before `ferry_init`.

**The floor replays the job.** It was four blocks on the wire and two cold additions, in one thread: about 24 µs for every job. Now each run's cache
hits and bytes on the wire give its remote gets and hops, and Halcyon's own tasks are replayed, with ferry's packing, on as many threads as the job had
cores. A formula of unit costs was the other way. It has to guess how much of a copy is cached, and the replay leaves that to the hardware.

Given the earlier study's traffic at 4×4 (hits 0.75, so 0.25 gets and 1.3 hops of 28 KiB a task), the replay gave 13.0 µs, of which memory and arithmetic were 8.3.
That study had 15 and 8.1, and 13 if packets are batched. That one run was on a busy machine, where few of its threads ran at once. The quiet machine gave 22
for its own run of `4x4`, and 30 on 32 threads. We expected 15, and have not separated the likely causes: threads that really run together share the memory's
bandwidth, and a run of 2 s on 64 MiB a rank may have fewer hits. Each run's parts are in `WORK/compare-runs/results.json`.

The floor leaves out checksums, acknowledgements, claims, the fold and all wake-ups. Its arrays stop at 1 GiB, all threads share one input, and each
adds into a part of the output of its own.
