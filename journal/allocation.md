# What allocating and freeing cost

**Problem.** [Python's arrays](python-speed.md) missed every goal, and each `x += 2 * p` freed one array and allocated another. And at [the full size](full-size.md)
allocating took 68 s, and filling 72.

All figures are from two cores of a host with a load of 80 to 190. So they are counts and processor time, and the same work differed by up to a third from run to run.
"Before" is `c20a036c`.

## One allocation and one free

Neither appends to the event log. Only a job's first segment of exact or relaxed sums does, once. A *trip* goes from a rank to its lane, on to the mirror, and back.

| | Rounds | Trips |
|---|--:|--:|
| `ferry_alloc` of up to 2 MiB a rank | 1 | 1 |
| More | 3 | 1 for every two steps |
| Further, for a group; for exact or relaxed sums; for `ferry.alloc`, which compares types | 1; 1; 2 | |
| `ferry_free` | 2 | 1 |

| A pair of both, for each node | System calls | Of them `madvise` | Agent's CPU |
|---|--:|--:|--:|
| 8 KiB, one node | 24 | 0 | |
| 8 KiB, four nodes | 68 | 0 | |
| 3.3 MB, one node: before; now | | | 1,850 to 2,020 µs; **230 to 280** |
| 3.3 MB, two nodes: before; now | 200; 182 | 8; 0 | 4,420 to 4,440 µs; **580 to 730** |

System calls are those of rank and agent with `FERRY_SPIN=0us`. A small pair makes only those that send, wait and wake, and a loop of them takes no page fault. So it is
its five waits in a row, and nothing else. Over half of a large pair's calls read `/proc/meminfo` and the control groups.

## Large blocks stay warm

Blocks under 2 MiB [already kept their pages](collectives.md#allocation). We had thought huge pages cheap. But `madvise` was 17% of all the processor time of a CCD step,
whose temporaries have 3 to 5 MB a rank: the kernel collapses, clears and punches out each, and the last part of a block has small pages.

Now a block of up to 32 MiB stays on the heap's shelf too, if all of it has memory. The shelf counts as free, and gives way to allocations and repairs.

| Question | Answer | Why not otherwise |
|---|---|---|
| How much? | 128 MiB a rank, and a sixteenth of what the node may take and the machine can spare | Each array has a mirror, and several may go at once. The limits were not tuned. |
| How long? | One second | Other programs cannot recall it. A loop that is slower hardly notices the allocation. |
| Who says that the machine has room? | The conductor's last look | Asking the kernel for each block took 125 more system calls a pair. |
| Are its pages reserved again? | Not if `mincore` finds them all | That took twice as long as zeroing. |

Only an allocation of the very same size gains. C, Fortran, Python and the arrays of `libarmci` that lie outside [slabs](slabs.md) all do.

## Dropped arrays go in the round that ends the call

Python frees an array when the round at the start of a call shows that no rank refers to it. That round can stand for the first of a free. And a call that has found
an array to reuse needs no room, so its last round can stand for the second, and its put shares a trip with the drops. `ferry_free_unused` is that round. It frees any
number of arrays. A call that must allocate makes it first, so the room is there. Either way the arrays are gone when the call returns.

If a rank is missing from the round, or a table of sizes must be released, the ordinary free follows. A rank may be interrupted on either side of the round,
so Python forgets an array only once the library has.

| Not built | Why |
|---|---|
| `ferry_free` without its second round | It saves one wait of five. But a paused rank's part would outlast the others' calls. A group's allocation would have to drop its outsiders' parts, and a later round those of the failed. |
| `a += b` in place, with a digest of the old tile to tell whether a dead rank had put it | It would spare the allocation too. But a put can be torn in a job of one node, and Ctrl-C on one rank would leave half an update. |
| An allocation that takes its first contents, and so is the call's last round | It saves one more round of five. There was no time. |
| No admission up to 32 MiB | Parts that are taken at once count twice in another rank's admission, so more allocations would be refused wrongly. |

## The rest of Python's side

- **Each new array had a new tiling,** so all that is remembered for a tiling was worked out again in each step. Dense tilings are now shared.
- **The list of survivors took one call into the library for each rank,** eleven times a step. It takes one in all while no rank is missing.
- **A matrix times a vector made an array for its partial sums,** which cost an allocation, a free, puts and gets. Up to 128 KiB now travel in the round that ends the
  multiplying. They are added in the same order. That sends more bytes: 300 KB a step of CG from the tree's root, against 145.

A step on four nodes, in two runs each by turns:

| | Rounds; trips | Python's calls | Rank's CPU, ms | Agent's CPU, ms |
|---|---|--:|---|---|
| `x += 2 * p`, before | 7; 4 | 907 | 1.3, 1.6 | 1.2, 1.5 |
| Now | 5; 3 | 688 | 1.2, 1.0 | 1.1, 1.1 |
| CG, before | | 5,966 | 10.9, 13.9 | 5.1, 7.1 |
| Now | | 4,314 | 9.0, 7.1 | 5.5, 4.4 |
| CCD, before | | | 709, 680 | 449, 338 |
| Now | | | 695, 680 | 199, 193 |

**None of this can reach a goal.** The profile of a small call is now flat: no function has over a tenth of Python's own time. Jacobi allocates nothing, and was not changed.
CCD sends 230 MB a node in each step, of which the mirrors' share is inherent.

CCD now runs on four water molecules in cc-pVDZ, with 96 functions, and both programs must give the energy of PySCF's own CCD.

`bench/arrays/run` on those two cores, under a load of 70. Milliseconds, as the median and the range of five runs by turns. "Now" is `a2a2a797`, which has other changes too.

| | Peer | Before | Now | Ratio before, now | Goal |
|---|--:|--:|--:|--:|--:|
| `x += 2 * p`, over `GA_Add` | 0.38 | 3.6 (2.9–3.9) | 2.4 (2.2–2.5) | 9.6, **6.4** | 3 |
| CG | 3.9 | 32 (21–34) | 29 (20–31) | 8.1, 7.3 | 1.5 |
| Jacobi | 7.6 | 56 (40–64) | 61 (55–82) | 7.4, 8.1 | 1.5 |
| CCD | 1,150 | 2,960 (2,800–3,090) | 2,510 (2,480–2,730) | 2.6, **2.2** | 1.25 |

The ranges of CG and of Jacobi overlap, so these runs show no change in either.

## Halcyon's phases at full size

| Phase, on 16 machines | What it is | Of that, ferry's |
|---|---|---|
| Filling, 13 s | Each machine sends 4.3 GB to mirrors, at 330 MB/s. Its link carried 274 to 315 with no protocol. | Nothing, but for sending fewer bytes. At full size, 8.6 GB in 72 s are 120 MB/s, and the slowest machine decides. |
| Allocating, 2.5 s | Each machine takes 16 GiB of pages, and twice that at full size | [On cold machines](cold-memory.md#on-real-machines) eight processes needed 3 s for 8 GiB, so 12 s of the 68 are a typical machine's. Waiting for a step's slowest thread may be a third. We take the rest for the slowest host, and have not shown it. |
| Checking, 20 s | Each rank gets its 4,096 blocks one at a time, and each get [waits for its mirror's word](tickets.md): 4.9 ms a block | By that arithmetic nearly all. With 64 gets at once `bench/local-gets` takes 87 µs for one, against 2,440. [It now makes larger gets](halcyon-check.md#on-slow-machines), and no rate includes it. |

We looked for what grows with the nodes, with one rank on each:

| Nodes | 16 | 64 | 128 |
|---|--:|--:|--:|
| An allocation of 8 KiB: a node's bytes; its agent's CPU in ms | 986; 0.27 | 976; 0.27 | 924; 0.35 |
| The first of exact sums | 2,036; 0.82 | 1,954; 1.00 | 2,937; 1.22 |
| Halcyon with 4 MiB a rank, the median node's MB up to the first task | 4.5 | 4.3 | |
| Its bytes from the check to the end | 400 | 240 | |

Only the one event's handling does, slowly. With parts of 4 MiB an agent's CPU in the allocation rose from 5 ms to 47 at 64 nodes. Collapsing huge pages
was the largest item in that profile, and all those nodes share one kernel; that was not followed up.
