# Slabs: making and freeing arrays of uneven sizes

**Problem.** `libarmci` kept a freed segment for the next array of *exactly* the same sizes ([armci](armci.md)). Any other
array paid for a whole `ferry_alloc` and `ferry_free`: two to four rounds among the conductors, a lane that takes and zeroes
the pages of all its ranks in turn, and page faults in every process that touches them. The row `allocate` of
`scripts/compare` showed that to be up to three times slower than MPI-PR.

**Options.**

| Option | |
|---|---|
| Let the agent's heap keep freed pages | Not built. It would help `ferry_alloc` too, but leaves the rounds, and every rule about room would have to know of memory that is neither used nor free. |
| Keep spare segments in size classes | Not built. Each class needs spares of its own, so the same memory serves fewer requests. |
| **Cut arrays out of a few large segments** | Chosen (`src/armci/slabs.h`). An array costs one reduction among the ranks, and no agent hears of it. |

Every rank runs the same allocator on the same numbers, so a block has one offset on all ranks and nothing but the sizes is
exchanged. A block is as large as the largest part. Each rank zeroes its own part when the array is freed, and the reduction
that begins the next allocation tells the others that it has.

**Figures.** Microseconds for one array, from making to freeing, at 4×8 on a quiet 32-core EPYC; one run each. MPI-PR is in
its better split of the same cores, and holds as many bytes on a node.

| Size on a rank | Spare segments | MPI-PR | Slabs |
|---|--:|--:|--:|
| 1 to 64 KiB | not recorded | 1,713 (6 + 2) | 879 |
| 64 KiB to 1 MiB | 10,227 | 3,180 | 861 |
| 1 to 16 MiB | 25,958 | 16,179 | 9,454 |
| 1 KiB to 16 MiB | 12,814 | 7,577 | 4,822 |

The slabs' time includes making them, and two barriers of the benchmark's own. In two later rounds, on a busier host and with
[lanes that poll by yielding](full-nodes.md), the four rows were 0.66, 1.87, 1.31 and 1.57 times as fast as MPI-PR. So the
smallest arrays **lost** there, and their two runs were far apart (1,330 and 4,670 µs). We have not found out why.

**The price.**

- ferry now sees only the slab, so `libarmci` checks bounds itself. For that each rank keeps 4 bytes for every rank and array,
  half of what ARMCI's own table of pointers takes.
- One small array can hold a slab of 64 MiB. So the total is bounded, and arrays beyond it get a segment of their own.
- Larger arrays, arrays of a smaller group, and `ferry_alloc` itself are no faster than they were.
- The limits (32, 64 and 256 MiB) are estimates. They were not tuned.
