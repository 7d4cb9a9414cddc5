# Python's arrays against mpi4py

**Problem.** On four machines a coupled-cluster step was no faster than one process of NumPy. `x += 2 * p` took six rounds, and
sent three results to the mirror. A write of rows had an address for each element. Exact sums were added one by one.

**No goal is met.** [A later page](allocation.md) makes allocating and freeing cheaper, and puts CCD on real integrals. Rows, the allreduce and small arithmetic came to between 1.2 and 2 times their goals. The rest is far off.
The figures up to [the review](#what-a-review-took-out) are with idle arrays, which it removed.

## Figures

`bench/arrays/run`, on four machines of the rig with one rank and one core each, OpenBLAS 0.3.34 and NumPy 1.24. The host's load was
95 to 130 on 32 cores, and compilers of idle priority shared those four. A rank that yields loses its core to them, which hurts programs
of many rounds most. So these should be measured again on a quiet host, and with a core for each agent. CCD has made-up integrals
with the symmetry of real ones. Milliseconds, as the median of six runs by turns; of three for the allreduce.

| | Peer | `fb17c317` | Now | Best run now | Ratio before, now | Goal |
|---|--:|--:|--:|--:|--:|--:|
| `x += 2 * p`, over `GA_Add` | 0.144 | 3.8 | 0.87 | 0.63 | 26, **6** | 3 |
| CG | 2.0 | 44 | 22 | 14 | 22, **11** | 1.5 |
| Jacobi | 4.0 | 38 | 42 | 34 | 9.5, **10.5** | 1.5 |
| Allreduce | 16 | 69 | 38 | 36 | 4.4, **2.4** | 2 |
| Adding to rows | 8.3 | 117 | 20 | 15 | 14, **2.4** | 2 |
| Gathering rows | 7.3 | 10.9 | 10.7 | 8.7 | 1.5, **1.5** | 1.2 |
| CCD | 378 | 1,600 | 1,230 | 1,040 | 4.2, **3.3** | 1.25 |

Nothing that Jacobi or the gather does was changed.

## One round for an operation

An operation needs a round before it, so that others' writes have arrived, and one after it, so that its own have.

| Option | Why not, or why |
|---|---|
| No round until a result is needed | `t = 2 * p` would have to hold off other ranks' later puts to `p`, and one rank's `t[0]` could not ask the others to compute. Errors would come late. Not built. |
| The second round is the next operation's first | A get in between would need a round that nobody else enters. Not built. |
| **Work first, and let the round say whether that was right** | Every call is still a barrier, and raises where it did. |

So a rank computes its share, and puts it into memory that the last round found unreachable (`ahead.py`). The round carries the digest of the
call, that memory's name, a reduction's partial results, and whether the rank has written anything since the last (`eras.py`). If all is well, that was
the operation. If not, the ranks have just agreed, and go on as before. Recovery needs no new code, since work ahead never counts after a death.

The same word keeps a cache true. A get of a rank's own tile took 40 µs, since it asks the mirror, so a rank remembers its tiles of 32 small arrays.

**`a += b` changes memory with its result,** in place of copying that back. An array that an entry point has named, or that was sealed or has other options, is copied as before.

**Idle arrays.** Reusing what has just become unreachable is a round too late for work ahead, so a loop keeps some in hand. The first version did so
from the first call. Two tests rightly failed: a dropped array is to be freed when the next is made, and a short loop is to allocate once. Now it begins at the 17th wish for one kind.
For larger arrays it saves allocating: 26 allocations had taken 470 of a CCD step's 1,860 ms. Unlike [surplus](../src/memory/node/surplus.h), idle arrays make way only for other arrays.
So they are held to 32 MiB a rank.

Each design's own gain, switched by turns within one job. Milliseconds, as the least and the median of three to five series:

| | `x += 2 * p`, 4,096 | The same, 2 million | CG |
|---|--:|--:|--:|
| None | 3.1, 5.1 | 97, 105 | 56, 68 |
| Changing memory | 2.2, 2.6 | 80, 92 | |
| And idle arrays, with work ahead where they are small | 0.89, 0.97 | 69, 69 | |
| And remembered tiles | 0.63, 0.71 | | 23, 31 |

## What a review took out

**Idle arrays are gone,** and with them the work ahead of all but reductions. They broke the promise that a dropped array is freed when
the next is made. With 32 MiB a node, the largest `ferry.alloc` fell from 252 to 246 blocks of 64 KiB after a loop on small arrays.

| Option | Why not, or why |
|---|---|
| Free them whenever a call lacks room | A free is a collective of the whole job. A group's allocation, C code, an access and a repair cannot begin one, and the first was seen to lose the same room. |
| Keep them only while memory is plentiful, or only small ones | The loss gets smaller, and the promise stays broken. |
| Keep only the memory that an update has just left | `x += 2 * p` still needs one more array between its two calls. |
| Let the library own them as surplus, which any node may drop | That would be sound. It needs segments whose parts and mirrors can vanish one by one, through failovers. Not built. |
| **Free them as before** | A rank still computes from remembered tiles, but after the round, and an update still changes memory. |

The price, in milliseconds, as medians of three runs by turns on the rig, under a load of 63:

| | Peer | With idle arrays | Without |
|---|--:|--:|--:|
| `x += 2 * p` | 0.13 | 0.64 | 1.58 |
| CG | 2.3 | 12.7 | 19.4 |
| CCD | 390 | 1,020 | 1,280 |

On one machine the first took 1.9 before all this work, 0.58 with idle arrays, and 1.2 without. Each step now frees one array and allocates another,
so a quicker allocation is what would help.

Changing memory had two faults of its own: [a thread read another array](bugs/thread_reads_swapped_memory.md), and
[Ctrl-C left ranks with different arrays](bugs/interrupted_update_splits_array.md).

Nothing else was found. Every write of the package ends an era, and no documented call gives a global array's segment to C code. Four jobs with a newcomer and a paused
rank gave NumPy's answers, as did 9,700 random writes of rows. Long sums of random bits, infinities, NaNs, subnormals and signed zeros had the bits of
`a449618c` in five layouts of 2 to 7 ranks.

## Rows, and long sums

`ferry_scatter_rows` is the accumulate that takes a row for each address, as gathers and scatters already did. That alone is the sixfold gain.

Three things cost the allreduce more than a maximum of the same bytes. Each is mended in the library, with the same bits.

| Cause | Change | Gain |
|---|---|---|
| Two-sums, one by one | Vectorised. GCC refused until a condition of three parts became arithmetic. | 2.7 to 0.6 ns a term, and 1.4 to 0.7 to round |
| 13 passes, since a pass must have room for 24 bytes a value | In one large cluster a rank has only a slice of those, so there are 5 | With the first: a rank's CPU from 17 to 11 ms, the agent's from 17 to 11 |
| The draft was freed after each call. With NumPy's result beside it, glibc gave both back, and they were faulted in again. | Up to 16 MiB are kept | Python's rank from 22 to 13 ms of CPU |

## Each miss against its roofline

On these machines a round takes 0.09 ms, and 0.15 after a mirrored put. If all four ranks put 8 MiB, the mirrors have it after 10 to 13 ms.

| | Floor of this design | What lies above it, and what would lower it |
|---|---|---|
| `x += 2 * p` | Two rounds with puts: 0.30 ms, or 2.1 times `GA_Add` | Python takes 0.13 ms with warm caches, spread over 590 calls. The rest is probably its sharing a core with the agent. Only a compiled path would help. |
| CG | 12 rounds and 2 ms of BLAS: 3.6 ms, or 1.8 | The goal is below the floor. The best series took 8.7 ms. A round after a long computation took up to 1 ms, and the product's writes end an era, which costs four gets. |
| Jacobi | 4 ms of arithmetic, 3 to read the tile and 10 for the mirror: 17 ms, or 4.3 | The goal is below the floor. The rest is NumPy's copies in fresh memory, and waiting for the slowest. |
| Allreduce | A maximum of the same bytes, which takes 1 or 2 ms less of each core's 25 | The bytes are encrypted, and MPI's are not. |
| Adding to rows | A plain accumulate of as many bytes: 6 to 11 ms | The bytes travel twice. NumPy takes 1.2 ms for the addresses. |
| Gathering rows | 3 MiB from other ranks: 4 ms | The same addresses, and a private copy, so that a failed gather stores nothing. |
| CCD | 240 ms of BLAS, and about 31 results of 3.3 MB a rank for the mirrors, 130 ms: 1.0 | Panels from other ranks, where mpi4py has all amplitudes everywhere; and 75 rounds, in which ranks waited 320 ms for the slowest. |

**Logging the operation, so that the mirror computes it too,** is the only way below the floor of Jacobi. It was not built. The agent has no NumPy, so it would serve a few
built-in kernels with NumPy's bits, and not a stencil of the program's, which also reads other shards. For small arrays it would save no round.

## A sum that lacks a dead rank's share

The round now knows which survivors have written. That does not close [the open bug](bugs/array_call_hides_a_death_from_barrier.md): what is missing is whether the dead rank
would have, and the survivors of a sound program can make the very same calls.

## What the tests can see

`loops_test.py` runs random loops against NumPy, with writes that no fence follows, and two nodes killed in each. Of four planted faults it found three. The fourth
left out the check that the era has not ended. A rank that has written does no work ahead, and says so, so only another thread's write could show that.
In 16 more jobs two nodes were killed by timers amid `x += 2 * p`, and every element was right.
