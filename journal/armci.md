# libarmci, and starting under MPI

Global Arrays (GA) reaches its runtime through 76 ARMCI symbols. It ignores their return values, stores through raw
pointers, and reads an `MPI_Comm` out of the group structure. So the library is built once for each MPI, allocates
unmirrored memory, and turns every error into waiting or into the end of the job.

Timings are from one virtual machine of 32 cores, as 4 emulated nodes of 4 ranks under Open MPI. It was never wholly
quiet. "Load" is the mean number of runnable threads, of which the job's own are about 17 to 24.

## Addresses

ARMCI names remote memory by pointers. A search of all allocations for each operation, with a table for every rank, would
be slow and large. Instead a part on another node gets a pointer that no process can follow, and whose bits hold the
segment and the offset: decoding is a shift, and allocating needs no exchange of addresses. Parts on the caller's node
must have real pointers, since `ga_access` hands them to the program; they are found by binary search.

## Where NWChem's time went

We timed every ARMCI and MPI call of the two benzene inputs, and expected barriers, allocation and small patches to lead.
The patches did not matter: 30,000 gets on each rank took 0.2 s. Nobody had guessed the largest item.

**Scratch buffers.** GA takes tens of megabytes from `ARMCI_Malloc_local` for a product of matrices, and touches little
of it. We gave it `ferry_buffer_alloc`'s memory, which is backed at once: 38 ms a call, and 14.6 s of a run of 58 s.
Buffers above 1 MiB now come from `malloc`, and gets into them pay for a copy.

**Barriers and reductions,** about 10,500 and 4,000 in a run. `ferry_barrier` cannot be used, because MPI makes no progress
while a rank sleeps in it: a rank that starts a large send and then synchronises would wait for a receiver that waits for
it (`Armci.MpiMakesProgressInCollectives`). For the same reason ranks meet before `ferry_alloc` and `ferry_free`, and
mutexes are a swap in a polling loop. At first every rank polled `MPI_Ibarrier`. Now a node's ranks meet in shared memory,
where they can be woken, and only the first calls MPI. A `ferry_barrier` that could be polled was not built, since with
cores to spare it takes four times as long as that.

Yielding between polls is enough only among ranks that all yield; against other work, each yield gives away a time slice.
At a load of 90, a barrier took 15 to 23 ms in `MPI_Barrier`, 2.4 to 3.3 ms yielding, 1.3 to 2.1 ms napping once a yield
has proved slow (**chosen**), and 0.5 ms in `ferry_barrier`.

**Allocation,** 800 to 1,200 in a run, mostly the same temporaries again. Freed segments are kept, up to 16 MiB on a
rank, and the barrier before an allocation became the reduction that finds one of the right sizes. We also let conductors
poll for 250 µs after a rank enters a collective. `ferry_barrier` went from 118 and 261 µs to 84 and 119, but allocation
showed no clear gain in that noise, so it was not kept.

**A get on the same node** took the ledger's mutex to look for unfinished writes, and passed through four functions. Now
an atomic count says that there are none, and a single row or rectangle is copied inline: 480 instructions for
`ARMCI_Get` of 8 bytes instead of 795.

Microseconds, as the median and the worst of three alternating runs, with 6 to 10 threads of other work:

| | Before | After |
|---|---|---|
| Get of 8 bytes, same node | 0.074, 0.117 | 0.078, 0.089 |
| Strided get of 1 KiB, same node | 0.11, 0.22 | 0.15, 0.17 |
| The same from another node | 17, 19 | 15, 29 |
| Idle fence | 0.05, 0.06 | 0.06, 0.06 |
| Barrier (`MPI_Barrier` takes 36 to 61, `ferry_barrier` 114 to 156) | 54, 60 | 33, 33 |
| Sum of one number | 56, 57 | 44, 63 |
| Sum of 13,000 | 341, 344 | 254, 263 |
| Allocating and freeing 8 KiB | 757, 819 | 97, 101 |
| The same, with a new size each time | 809, 825 | 866, 879 |

The first four rows say little about the change. A put on the same node, which was not changed, took either 0.085 or about
0.15 µs, perhaps as its core's other thread was busy; one run before and all three after were of the slow kind. In a pair
of runs that were both of the fast kind, the get went from 0.075 to 0.058 µs.

## A silent node

The first version had a waiting rank probe the next node from the barrier's polling loop. That left ranks silent inside
`ferry_alloc`, and inside the program's own MPI calls. Now one thread on each node reads a byte of the next node four
times in each `FERRY_TIMEOUT`. Expelling a node would only lose its memory, so unless `FERRY_EXPEL` is set the library
puts it beyond `FERRY_GIVE_UP`; otherwise the job would end after 30 s, whatever that setting said.

## Starting agents

- A rank must not become the agent's parent, and `fork` is costly or unsafe in a large MPI process. `posix_spawn` starts
  a shell, which starts the agent in the background and exits.
- Launchers bind ranks to cores, and a child inherits that. The agent gets the cores of the rank's parent too.
- Machines cloned from one snapshot can share a boot id and a namespace number, so loopback is chosen only if host names
  agree as well.
- Each rank contributes 16 bytes to one allgather, and a byte to each of four more that agree on failure.

## Evidence

`scripts/ga-tests`: 67 programs (the 65 registered ones that end on ARMCI-MPI, and two more) on 2 nodes of 2 ranks and on
one node of 4: all 134 runs pass. `armci_bench` verifies, unchanged, in all five modes. Of ARMCI-MPI's own test programs,
26 were built against our headers, once and by hand, and all exit with 0 on 2 nodes of 2.

`scripts/nwchem`: every energy of the five inputs was within 4e-11 hartree of its reference, also while 11,000 to 30,000
connections were reset in each run. Only the two below, without resets, have been run since the changes above.

Seconds from launch to exit, ferry and ARMCI-MPI in turn, with the load in brackets:

| Input | ferry | ARMCI-MPI | Ratio of medians |
|---|---|---|---|
| `benzene_tce_ccsd` | 21.7 (26), 21.3 (25), 21.3 (25) | 31.2 (33), 29.4 (28), 44.1 (40) | 1.5 |
| The same, later and quieter | 22.1 (19), 19.8 (22), 18.1 (20) | 32.0 (30), 30.5 (30), 26.6 (23) | 1.5 |
| `benzene_scf_dft_mp2` | 19.4 (22), 22.9 (27), 21.6 (25) | 36.0 (28), 41.1 (32), 36.6 (29) | 1.7 |

Other work hurts ARMCI-MPI more, since it spins. The best single runs were 18.1 s against 24.7 s for the first input, and
14.4 s against 28.8 s for the second, so on a quiet machine the first ratio may be nearer 1.35.

ARMCI-MPI's best was `osc=ucx` with its progress thread, which sleeps for 50 µs between polls. With a thread that never
sleeps, neither input had finished after 30 s. With no thread, where a get waits for a busy target, the first input took
38 and 50 s with `osc=ucx`; the second took 86 s with `osc=pt2pt`, and had not finished after 70 s with `osc=ucx`.
Each of these was tried once or twice, some at a higher load.

Later, on the same machine with nothing else running, three runs each in turn: 14.1, 14.5 and 14.1 s against 20.0, 23.5 and
21.9 for the first input, and 13.5, 13.4 and 13.0 s against 29.8, 27.5 and 24.3 for the second. That is 1.55 and 2.05, so
the guess of 1.35 was wrong.

What remains on ferry is mostly NWChem's own work, and waiting in barriers for the slowest rank. Of 18.9 s in
`benzene_tce_ccsd`, barriers took 4.3 s, gets 1.4 s (the nodes send 19 GB), the task counter 0.7 s and allocation 0.5 s.
