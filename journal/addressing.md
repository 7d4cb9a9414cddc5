# Addressing and metadata

**Problem.** Global Arrays keeps 8 bytes per rank per array in every process, ARMCI-MPI 16, GPI-2 64. At 4,096 ranks
that is 128 MiB to 1 GiB per array over the job, and ComEx also makes ranks² mappings per allocation inside a node. These
are sizes computed from those libraries' structures, not measurements.

| Option | Per rank, per allocation, at 4,096 ranks | Why not |
|---|---|---|
| Raw remote pointers | 32 KiB | Grows as ranks², and a pointer dies with its process |
| A symmetric heap | nothing | Sizes must be equal, and Global Arrays' are not |
| (segment, rank, offset), checked only at the target | nothing | A put out of bounds would be refused at the fence, not at the call, and half of a long one would be applied |
| **The same, with sizes as a step function of the rank** | 16 bytes if sizes are equal; else 8 bytes per rank, once per node | Chosen |

The step function is summed on the way up the collective's tree, so equal sizes cost two entries on the wire as well.

**One file per node.** The design had a `memfd` per allocation. We use one sparse `memfd` for the whole node, which every
process maps once, and allocate by giving out ranges of it. An allocation then passes no descriptor and maps nothing,
which matters to NWChem (893 collective allocations in a one-second run), and a peer's memory has a lasting address,
which Global Arrays needs. The price is address space: twice the machine's memory in each process, so `ulimit -v` must
allow it. (That price proved too high: see [mapping](mapping.md).)

**Huge pages.** Each process pays its own page faults on shared memory. In a small test, the first 64 KiB copy out of
a block cost 9.9 µs with 4 KiB pages and 6.2 µs with huge ones (later copies: 6.9 and 5.9), and freeing 512 MiB took
81 ms against 2. `MADV_COLLAPSE` gives them on shared memory, and we fall back to small pages where it is refused.

**Two shards per rank.** We first meant a rank's mirrored and unmirrored segments to share a shard. Then a pause of two
seconds would move the shard and lose the unmirrored part, though nothing had died. So unmirrored memory is a shard of its
own that never moves. The cost: a write to one of the two waits for the rank's unfinished writes to the other, to keep
the order per target.

**Segment ids** are a table slot plus the number of the collective that made them, so a stale handle or a late message
finds another id in the slot.
