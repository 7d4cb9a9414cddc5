# Why three shapes and NWChem trail their goals

**Problem.** After [the first remedies](small-and-large.md), [four goals were still missed](against-peers.md): writes of 1 and 4 KiB
within a node, small blocking gets, large puts, and NWChem. This page gives the cause of each, and what was tried.

**How it was measured.** On a 32-core EPYC (Linux 6.18) **beside other work, at a load of 35 and more.** Most series ran with a higher
scheduling weight than those. That still hurts the peers, which spin, more than ferry. So compare only ferry's own variants within a
row, and take ratios to peers from [Performance](../docs/performance.md). Rates are MB/s of `armci_shapes`, contiguous and blocking:
medians of 4 to 12 runs of 40 to 60 ms, or within a node of 90 to 100 runs of 2 ms. The options were switches in trial builds, which were not kept.

## Large puts: the cache, and not the copy

We had blamed the bounce copy. But a bounce buffer is lent to the kernel, so that copy *replaces* the one that a peer makes in `send`.
A trial without it sent stale bytes, and only read the source for its checksum. That is the most that removing the copy could gain, and it
**lost to waiting.** A rank ran 2.5 MiB ahead, so its buffers had left the cache by the time that they were read, and again when they were refilled.

| 4×8 | 256 KiB | 1 MiB | 16 MiB |
|---|--:|--:|--:|
| Before | 18,380 | 16,931 | 15,386 |
| No bounce copy (wrong bytes) | 22,573 | 20,327 | 15,793 |
| The target stores past the cache | 21,369 | 20,522 | 17,831 |
| Poll while two pieces are unfinished | 25,727 | 23,365 | 19,595 |
| That, and storing past the cache | 25,047 | 22,836 | 21,459 |
| That polling, only after a yield has lost the core | 20,375 | 21,190 | 19,041 |
| Poll while three are unfinished | 25,014 | 24,386 | 20,983 |

But the last row cost a lone sender 11 to 23%, as before. So the question was when to wait. Two more series, in which a rank with
three unfinished pieces waits for the oldest, for up to 1 ms:

| It waits | 256 KiB | 1 MiB | 16 MiB |
|---|--:|--:|--:|
| Never | 20,018 | 17,816 | 16,231 |
| If its node has 16 unfinished | 22,137 | 21,223 | 19,676 |
| Always | 27,118 | 24,754 | 23,535 |
| Never (second series) | 17,434 | 18,868 | 16,758 |
| If the node's other ranks have four | 22,013 | 21,990 | 21,471 |
| **If they have one** | 23,717 | 23,665 | 21,834 |
| Always | 23,125 | 22,104 | 22,009 |

Only pieces for the same shard count among the three, so a stopped target slows no other; a separate review asked for that.
A lone sender never waits. Nor does a write that leaves the machine, since no processor reads its buffer, and a link needs a deep
queue. So **this helps only where nodes share a machine.** At 1 MiB it also gained 25% at 4×4 and 48% at 4×2. Mirrored puts gained
9%, 14% and 16% at 4×8, 4×4 and 4×2. The price is overlap: a rank that puts megabytes and then computes starts later.

With the final code switched on and off on 16 cores, the rule gained 7 to 15% at 4×4 and 28 to 48% at 2×8. Another series at 4×4, against
an older commit, gave −12 to 18%. **It gains nothing on a machine that others crowd,** and may lose there. At 4×8 without the higher weight, two
series in which other work halved all rates gave −8 to 6%, and −21 to 1%.

**What is left.** MPI-PR with *four* progress ranks a node is the best peer here, and is now among the row's rivals. In two series at
equal weight, ferry had 0.78 to 0.96 of its rate, and 0.91 to 1.26. At 4×4 on 16 cores, against two progress ranks, it had 0.63 to 0.84.
ferry's target copies twice, since nothing is applied before its checksum is known, and both ends sum the bytes. And 9% of the samples were
BBR's pacing timer. Cubic from a connection's first large piece on gained nothing at 4×8, and −2 to 32% at 4×4. It was not kept, since Halcyon
[pays for cubic](links-at-scale.md).

## Writes within a node: instructions, and two barriers

A put of 1 KiB ran over 300 instructions in `ferry_put` alone, and its copy was 6% of the profile. Its two locked instructions were 12%. Three things
could go:

- The short path passed addresses of its values to the long one, so the compiler kept all of them in memory and folded nothing. It also cleared a
  whole `Write` with a string instruction. Now the long path gets copies, and the short one a function for each row.
- `libarmci` stored an address field by field, and then copied it 16 bytes at a time. That waits for all stores of the last put.
- A fence with nothing to do took two mutexes. It still needs one barrier, as a separate review found after these measurements.

| 2×2, one sender | Put, 1 KiB | 4 KiB | Accumulate, 1 KiB | 4 KiB | Get, 1 KiB | 4 KiB |
|---|--:|--:|--:|--:|--:|--:|
| Before | 8,878 | 24,558 | 7,337 | 20,630 | 11,625 | 25,410 |
| **After** | 12,796 | 30,115 | 9,596 | 24,584 | 14,085 | 28,296 |
| MPI-PR | 19,762 | 38,232 | 15,531 | 32,384 | 19,728 | 30,349 |

So puts went from 0.45 and 0.64 of MPI-PR to 0.65 and 0.79. Every runtime has a second speed, about 1.7 times higher, probably when its
core's other thread idles. A series that mixes the two says nothing, and one such had us level.

**What is left.** MPI-PR's put is a bare copy. Ours takes a stripe, and publishes its range so that a stalled rank holds up only those bytes.
The two barriers are now a third of `ferry_put`. Unsound trials on a half-finished version went from 11,330 and 26,828 to 12,231 and 32,171 without
the second barrier, and to 12,039 and 29,585 without both. So 4 KiB cannot be level while writes lock. The second barrier could go
if each *thread* had a place to publish its range before it locks. That changes how a lane finds stalled writes, and was not built.

## Small gets: two threads for each get

With MPICH the target rank answers, since it polls anyway. With ferry a lane does, so 64 threads share 32 cores. A core idles whenever
neither of its threads has work, while elsewhere two queue. Binding shows that this is the cause:

| 4×8 | 1 KiB | 16 KiB |
|---|--:|--:|
| **As it is** | 826 | 12,045 |
| Each rank shares a core with the lane that serves it | 1,045 | 14,659 |
| With a lane of its own node | 682 | 9,350 |
| Four lanes a node | 652 | 9,271 |
| Nobody polls | 742 | 11,865 |
| The rank polls by reading, which saves a system call | 816 | 11,668 |
| **As it is** (second series) | 909 | 14,825 |
| Only ranks poll | 823 | 14,716 |
| Only lanes poll | 1,001 | 14,616 |

The binding that wins needs a fixed partner on the same machine, which only the benchmark has. "Only lanes poll" gave 7%, −4% and −2% at
1, 4 and 16 KiB in a third series at 4×4. Replies without their snapshot, which is unsound, gave 17%, −7% and 12% at 16 KiB. Nothing
was changed. Letting waiting ranks answer would remove the cause, but then a stalled rank could hold a request.

## NWChem

One run each at 4×8, under `perf`, with every energy right. Processor-seconds:

| | CCSD: ferry | MPI-PR | SCF, DFT and MP2: ferry | MPI-PR |
|---|--:|--:|--:|--:|
| **From launch to exit, s** | 24.3 | 32.2 | 27.3 | 35.2 |
| NWChem, GA and BLAS | 151 | 150 | 198 | 189 |
| The runtime's library | 4.5 | 2.9 | 3.4 | 2.1 |
| Agents | 27 | | 13 | |
| The ranks in the kernel, MPI and libc: mostly polling | 126 | 748 | 144 | 792 |

The ratios are 1.33 and 1.29. The program's own work would fill only 6 or 7 of the 32 cores: it has 15,000 to 16,000 collectives, and little
to share out between them. So we timed every call on ferry, and followed the rank that came last to each collective. Seconds:

| On that path | CCSD | SCF, DFT and MP2 |
|---|--:|--:|
| From launch to exit | 21.4 | 24.3 |
| The program's own work | 9.2 | 13.2 |
| Collectives and allocation, mostly after the last rank has come | 3.8 | 6.5 |
| Gets (19 GB and 0.7 GB were sent) | 4.4 | 1.4 |
| The task counter | 1.3 | 0.5 |
| Launching and `MPI_Init` | 1.6 | 1.6 |
| **With a runtime that cost nothing** | 11.9 | 15.8 |

The last row is the start, and for each stretch between collectives the longest own work of any rank. It is 1.8 and 1.5 times as fast as ferry, so
no runtime could pass about **2.4 and 2.0** times MPI-PR. The goal of 1.5 needs a quarter and two fifths of ferry's cost to go. A barrier takes 150 to
250 µs here, and [33 in a loop](armci.md), so we suspected wake-ups. But CCSD went from 19.7 s to 21.5 when ranks polled in barriers for 64 ms, to 24.4
when lanes never polled, and to 27.1 when nobody did. Other load rose during those four runs, so they show only that none is a large gain.

## Building NWChem

Its makefiles compile over a hundred folders one after another, and most have too few files for 32 cores. Now all are visited at once, under one limit on
jobs. That needs a real lock on their shared archives. Debugging information is left out, and ferry is built beside it.

With 12 jobs on the crowded machine the build took 408 s and 47 processor-minutes, and Global Arrays 3 more beside it:

| Step | Seconds | Processor-seconds |
|---|--:|--:|
| Fetching and unpacking | 18 | 13 |
| Conversion and headers | 85 | 655 |
| Compiling and linking; no file took much over 15 s | 292 | 1,931 |
| Relinking | 7 | 5 |
| Global Arrays, with 4 jobs, much of it `autoreconf` and `configure` | 309 | 189 |
