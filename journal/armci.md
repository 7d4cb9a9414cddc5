# libarmci, and starting under MPI

Global Arrays (GA) reaches its runtime through 76 ARMCI symbols. It ignores their return values, stores through raw
pointers, and reads an `MPI_Comm` out of the group structure. So the library is built once for each MPI, allocates
unmirrored memory, and turns every error into waiting or into the end of the job.

**Most timings here are from a crowded machine:** 32 cores at a load of 90 to 140 from other work. They show how each
choice bears crowding, and say little about a quiet machine.

## Addresses

ARMCI names remote memory by pointers. A search of all allocations for each operation, with a table for every rank, would
be slow and large. Instead a part on another node gets a pointer that no process can follow, and whose bits hold the
segment and the offset: decoding is a shift, and allocating needs no exchange of addresses. Parts on the caller's node
must have real pointers, since `ga_access` hands them to the program; they are found by binary search.

## Barriers

`water_scf_dft_mp2` makes 11,555 barriers and 893 allocations, so these set its time. Microseconds for one barrier on 4
emulated nodes of 4 ranks, Open MPI, at a load of about 90:

| | Two runs of 200 (of 20 for `MPI_Barrier`) |
|---|---|
| `MPI_Barrier`, which spins | 23,200 and 15,300 |
| `MPI_Ibarrier`, yielding between polls | 2,400 and 3,300 |
| `MPI_Ibarrier`, napping once a yield has proved slow (**chosen**) | 1,300 and 2,100 |
| `ferry_barrier`, which sleeps until it is woken | 540 and 470 |

With cores to spare `MPI_Barrier` took 27 and 36.

`ferry_barrier` is the fastest under crowding, and still cannot be used. MPI makes no progress while a rank sleeps in it.
A rank that starts a large send and then synchronises would wait for a receiver that waits for it;
`Armci.MpiMakesProgressInCollectives` is that program. For the same reason an MPI barrier comes before `ferry_alloc` and
`ferry_free`, and mutexes are a swap in a polling loop rather than `ferry_lock`. A `ferry_barrier` that could be polled
would allow both, and is the next thing to try.

The wrong guess was that yielding is enough. It is among ranks that all yield; against other work, each yield gives away
a time slice.

An idle fence takes 0.05 µs. An allocation and its free took 5.4 and 6.5 ms in the runs above, about three barriers' worth.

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

`scripts/nwchem`, on 4 emulated nodes of 4 ranks. Every energy is within 4e-11 hartree of its reference, in both runs.

| Input | Seconds, crowded | With resets | Connections reset |
|---|---|---|---|
| `water_scf_dft_mp2` | 221 | 192 | 11,435 |
| `water_ccsd_t` | 107 | 137 | 13,578 |
| `water_tce_ccsd_t` | 123 | 143 | 16,087 |
| `benzene_scf_dft_mp2` | 271 | 338 | 29,376 |
| `benzene_tce_ccsd` | 147 | 185 | 29,551 |

Those times measure the crowding. On ARMCI-MPI, `water_ccsd_t` had not finished its first SCF after 170 s at a load of
135 to 470. With the machine quiet it took 2.7 s with Open MPI's `osc=ucx`, and 22 to 23 s with `osc=pt2pt`, although
`pt2pt` is the faster one for `armci_bench`; so the script runs both. ferry has not yet been timed on a quiet machine.
