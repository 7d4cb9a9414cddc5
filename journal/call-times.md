# The time of every call

**Problem.** Only the calls on Halcyon's path had ever been timed. A first look at the others found some that were thousands of times
slower than what a user would otherwise write. The comparison also had no wide nodes, no Halcyon with work in its tasks, and a floor
that ignored the cache and packing. And `ferry bench agent` forced 16 threads, so it hid what a user gets. This page has the figures
that later work is measured against, and why they are taken as they are.

[The last part](#the-table-with-the-new-calls) has the table at `15dfb9f4`, and why its slow rows are slow.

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

## The table with the new calls

**[call-times-15dfb9f4.txt](call-times-15dfb9f4.txt) has all 841 rows** of that commit, from three whole runs on the same kind of quiet machine. Every answer
was right, and every public call has a row or an excuse in `calls_test.py`. `ferry` is the median, `best` and `worst` are right to 3%, and `why` names a cause below.
`longer` is one more run with `--seconds 15`, of the rows over 3 times MPI's that use mirrored memory or other nodes.

| | Rows | Over 3 times their reference | Over 10 times | No slower than it |
|---|--:|--:|--:|--:|
| C | 204 | 50 | 13 | 45 |
| Fortran | 172 | 41 | 14 | 41 |
| Python | 262 | 169 | 117 | 18 |
| `libarmci` | 203 | 29 | 3 | 76 |

The goal was no row over 3 without a measured reason. **Of 289 such rows, 265 have one, and [24 have none](#rows-without-a-measured-reason).**
Beside MPI, a barrier is at 1.3, a small allreduce 1.3, broadcast 1.6, allgather 1.1 and allocation 1.1. The large ones are at 1.9, 2.2, 1.4 and 4.3.

### What had become slower

Of the 716 rows in both tables, 242 are over 1.3 times quicker even in their worst run, and 40 that much slower even in their best. The tables are from different hosts,
so we also ran both versions by turns.

**Writes between nodes, in the first milliseconds after bulk traffic. This is not mended in `15dfb9f4`.** 37 of the 40 rows cross the network, and most are short writes. A row is timed
for about 20 ms, straight after a large one. Commit `9b99fabf` has switches that leave out each rule by which a thread stops polling. Microseconds, in each of three runs:

| | A far accumulate of 56 bytes, flushed | A far put, likewise | Barrier |
|---|--:|--:|--:|
| `6bee394d` | 54, 61, 42 | 48, 42, 48 | 394, 402, 371 |
| That, timed eight times as long | 43, 48, 75 | 36, 56, 47 | 177, 220, 169 |
| `9b99fabf` | **120, 124, 105** | 64, 102, 63 | 77, 80, 91 |
| That, timed eight times as long | 49, 59, 60 | 40, 61, 32 | 67, 73, 66 |
| No pause after a slow yield | 70, 84, 88 | 56, 72, 80 | 74, 78, 75 |
| Long waits do not end polling | 64, 54, 72 | 62, 61, 38 | 72, 68, 85 |
| Every lane may poll, on a thread of its own | 38, 54, 74 | 41, 34, 63 | 82, 75, 88 |
| All three | 75, 61, 101 | 47, 47, 63 | 69, 83, 114 |
| `FERRY_SPIN=0` | 336, 189, 199 | 226, 320, 197 | 336, 405, 675 |

So the steady state is level, and it takes longer to reach. Each switch helps, but together they help no more, so three runs do not single out one rule.
One whole run of `12cdf7df`, on a host that kept the machine's cores waiting for 16 s in all, had C's barrier at 427 µs. That is the time without polling.

**Calls within a node.** Nanoseconds, as the least of nine runs by turns on a busy machine. The quiet machine gave up to 1.8 times these.

| | `6bee394d` | `12cdf7df` | `15dfb9f4` | What changed |
|---|--:|--:|--:|---|
| Put of 8 bytes | 40 | 37 | 38 | |
| Accumulate of 8 bytes | 47 | 56 | 46 | With minimum and maximum in it, the choice of an element's type was not inlined any more |
| A shape of one row: put; get; accumulate | 135; 94; 143 | 145; 82; 168 | 40; 24; 49 | It missed the short path. Fortran describes every transfer so |
| Fill of 56 bytes | 122 | 122 | 43 | Likewise, and its pattern took 16 divisions |
| An access for writing, begun and ended | 158 | 251 | 193 | The only open access searched [the index](crowds.md) for others |
| For reading | 137 | 160 | 153 | Nothing. Two nodes of that index are the price of 20,000 open accesses |

In the tables, `libarmci`'s put of one value went from about 80 ns to 100. It was not run by turns.

### Other changes

| | Before | After |
|---|--:|--:|
| `a[rows]` gathers what a row has in a tile as one element. 382 rows of 1,528, on 2 ranks, where the same slice takes 1.0 ms | 19.4 ms | 1.5 ms |
| `armci_read_strided` and `armci_write_strided` copy rows of one double without a call. Times a loop | 9 | 1.1 |
| `ARMCI_GetV` and its kin size their list once. The first figure is one run on another host, and a busy machine showed no gain | 3.0 to 6.0 ms | 1.8 to 5.1 ms |

Stores and sums through an array of rows still have an address for each element. Several scatters would not be accepted as one, and a sum's element is one number.

**What gained nothing.** We took the 80 bytes that every `Patch` clears for a vector's survey to be what slowed the accumulate. Making them optional changed no time, and
drew false warnings from GCC. Inlining the short path into both `ferry_put` and `ferry_put_strided` changed none either.

### Why rows are slow

Commit `15dfb9f4` has the programs, in `apps/bench/calls`: `reasons.c`, whose figures are the least of 30 batches in each of two runs, and `split-python.py`. Times are from the
quiet machine. Counts, profiles and what is marked † are from a busy one. A cause was measured on the rows that it names, and is given to others that make the same calls.
A **floor** shows why a row is over 3, but not where all of its time goes.

| `why` | Rows | Cause | Measurement |
|---|--:|---|---|
| `python` | 79 | The interpreter, and NumPy's copies and indices | Timed for each row: half its time or more is outside the library, or the part inside is within 3 times the reference. A short get calls 26 Python functions, a put 44, and `a.get()` some 42 for each tile. Each takes 0.3 to 1.3 µs, and an empty ctypes call 0.1†. NumPy needs 0.15 to 2 µs in all |
| `rounds` | 46 | All ranks must agree. **Floor** | A round takes 56 to 67 µs. An operation on a small global array makes 2 to 5 collective calls, where NumPy mostly takes under 20 µs. An allocation with its free is 3 rounds, an empty phase 6, and a restore with its free 10. A group's broadcast is one, while MPI's takes 18 µs. Rounds are a third of a small restore, and a sixth or less of a phase or of `a + b` |
| `call` | 36 | What each call checks and locks | A put runs some 660 instructions, of which 3 are locked. It takes 66 to 70 ns, a get 36, a flush 18, an atomic 85 to 90, a lock with its unlock 290 to 310, and an access 270. The rows are about the sums of these. MPI's put and flush take 22, and a step of a loop 1.3, or 10 with the three locked instructions |
| `asleep` | 28 | Polling takes a while to begin, as above | Timed five times as long, and after other rows, each is within 3. That was one run |
| `bytes` | 17 | A large global array's 18 MiB cross TCP, while NumPy copies memory | In C, a rank's part takes 0.35 ms to get and 1.05 to put. For 12 far parts that is 4.2 and 12.7 ms, of 6.7 and 14.7. `a.assign(b)`, which only writes and mirrors, takes 5.6 ms, and an allocation 2.3. A new array takes 7.4 to 10.2. `a += x` is a new array and an assignment |
| `list` | 13 | A vector's list is made, and checked before anything moves | For each word, a loop takes 1.3 ns, a loop through the list 1.5, only reading the list 0.6, and the call 3.7. A scatter spends 39% on sorting and checking, 26% on cutting and 24% on storing. `ARMCI_GetV` spends 36% on turning pointers into offsets. **Floor** for Python, which spends about half outside the library |
| `files` | 11 | A save is whole or absent, and checked. **Floor** | A save takes 7 rounds, and 3 syncs on each rank but 15 on the first, beside 1 and 1. Reading one makes 81 calls on files |
| `mirror` | 7 | A signal shows only once it is mirrored | A ping-pong takes 61 µs, and 26 in unmirrored memory, beside MPI's 25. A halo step was not timed unmirrored in C; `libarmci`'s is, and takes 2.0 times MPI's in the longer run, where C's takes 2.8. **Floor** for Python |
| `pages` | 6 | A registered buffer is fresh shared pages, while `malloc` reuses its own | The five system calls alone take 14 µs of 20 for a page, and 975 of 1,000 for 1.1 MiB |
| `pool` | 6 | A pool makes and frees two hidden segments. **Floor** | An empty one is 13 rounds, and has in it a phase, which takes 2.2 ms by itself. Its agents punch 64 holes, and fill 32. That leaves most of its 12 ms unexplained. Products with a vector and `sum_over` run one, and take 10 to 13 ms |
| `zeroing` | 9 | Two copies are cleared | Making and freeing 1.1 MiB a rank takes 1.2 to 2.0 ms, and unmirrored 0.54 to 0.58, beside MPI's 0.53. **Floor** for a large restore, whose reference takes 0.28 ms and allocates nothing |
| `trip` | 4 | One far element needs a round trip, and NumPy none | In C a far get takes 24 µs, and a put with its flush 62. Python takes 34 to 39, and 82 to 93 |
| `clock` | 3 | They read a clock, and stand beside `MPI_Comm_rank` | Another process's CPU time takes 671 ns†, of 681. The time of day takes 27, of 37 |

### Rows without a measured reason

| Rows | Ratios |
|---|--:|
| Python, large: `einsum("ki,kj", w, w)`; `array(x)`; an access for writing within the node; `from_dataset`; `load` | 47; 18; 9.3; 7.3; 6.9 |
| Fortran's two rows of questions, each of which makes several calls beside MPI's one | 16; 6.9 |
| `libarmci`'s histogram, which [another run](small-transfers.md) had at 3.5 | 8.8 |
| C's halo step by a loop of gets | 8.4 |
| `ferry_wait_any` and `ferry_wait_all` within a node: six rows, each with two gets beside MPI's one | 4.6 to 7.7 |
| Python's `admit`; a short `accumulate_at` to a far rank | 6.5; 4.9 |
| `ARMCI_Malloc_group`, large | 5.4 |
| 18,250 open accesses, which were at 390 | 3.9 |
| Within 3 in their best run: Fortran's short scatter and large accumulate of a section, `ferry_combine_strided` of short rows, `ARMCI_Access_begin`, `armci_msg_sel` | 5.6; 4.6; 3.7; 3.3; 3.0 |

The empty pool is what to mend next, since large products pay for it.
