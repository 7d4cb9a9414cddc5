# Contractions in one line

**Problem.** `@` took only matrices, so a chemist wrote each contraction by hand, and mpi4py was faster. `@` also brought all data to the
owner of the result: a 400 x 200,000 matrix times a vector took 105 ms.

**The goals were to beat mpi4py and to be twice as fast as Dask. Both are missed.** The figures are at the end.

## Which pool

| Option | Why not, or why |
|---|---|
| `ferry.tasks`, adding into the result | Its one counter cannot keep a task near its data. It adds only six types, in an order that varies. A pool of eight tiny tasks took 6.2 ms, which is more than a whole small product. Not built. |
| Fixed shares, as before | Everyone waits for the slowest. Small calls still do this. |
| **A queue for each rank, and stealing** | A task puts its block, so it can be repeated and needs no receipt. After a failure, one reduction finds what no survivor has done. |

Where the sum is long and the result small, the work goes to the large factor's tiles. The partial sums are put into an array of their own, and
added in a fixed order, so the bits are the same after a crash. Newcomers cannot join this pool while it lasts, as they can `ferry.tasks`.

## Absent tiles

A product for each pair of tiles would make the D2h ladder 3,136 products, some with a single column. So rows that lack the same tiles go together, as do
columns. That finds the eight dense products which one would write by hand, and knows nothing of symmetry. The small factor is packed once on each rank, and
the large one is multiplied where it lies. A random pattern gains nothing: 80 x 80 tiles of 10 x 10, a fifth of them there, make 6,182 tasks and take 0.7 s of each of four ranks' CPU.

What each part gives the ladder, on 4 nodes of 2 ranks at `6b0523fe`. Seconds, as the median of five by turns, in three jobs. Only the last had a quiet host.

| | | | |
|---|--:|--:|--:|
| As it is | 0.431 | 0.411 | 0.333 |
| Local tiles are copied | 0.557 | 0.575 | 0.418 |
| The plan is made anew in each call | 0.499 | 0.549 | 0.360 |
| The large factor is not sealed | 0.501 | 0.443 | 0.351 |
| No stealing | 0.535 | 0.469 | 0.325 |
| Even the last tasks of another node are stolen | 0.460 | 0.556 | 0.357 |

So stealing pays only where ranks run unevenly.

## Wrong guesses

- An access took 0.3 ms in the ladder, and we blamed ctypes. Alone it takes 0.02. A large tile covers every stripe of its shard, so any write that
  waits for its mirror turns the access into a copy, unless the array is sealed.
- Which factor is transposed for the BLAS made under 7% of difference, with 55 and 89 columns.
- The first MP2 stored (ia|jb) and the amplitudes: 9 GB with their mirrors, and 9.5 s against mpi4py's 5.4 for the same steps, at a load of 280. That is in
  `39e27e10`. All three versions now make one pair at a time.
- The result's pattern was first a product of the two masks, whose time grows as the cube of the grid.

Not built: computing half of a product of an array with itself. Sending the other half would cost a real link about what the BLAS saves.

## What the tests can see

Of seven planted faults they found six. The seventh wrote into a result that was also an operand: random cases with such a result were too simple to show it.
It has a test of its own. A node was killed before each library call of five contractions, 188 times, and the bits never changed. Nor did they in eight kills
and four pauses at random times, in a loop of larger ones.

## Against mpi4py and Dask

`bench/contractions`, on a virtual EPYC of 32 cores whose host was often busy, with conda-forge's NumPy, OpenBLAS, Open MPI and Dask. Eight threads do the
BLAS. MP2 has 464 functions, 1,152 fitting functions and 40 occupied orbitals. The ladder has 21 occupied and 243 virtual ones. Seconds, in three runs by turns:

| | MP2, `4dcd29c6` | MP2, `6b0523fe` | Ladder, `4dcd29c6` | Ladder, `6b0523fe` |
|---|---|---|---|---|
| ferry, 4 nodes of 2: TCP, two copies | 2.35, 2.58, 2.99 | 2.46, 2.50, 1.83 | 0.64, 0.50, 0.52 | 0.40, 0.38, 0.31 |
| ferry, one node: one copy | 2.13, 1.94, 2.71 | 2.00, 2.30, 1.68 | 0.35, 0.41, 0.39 | 0.34, 0.34, 0.32 |
| mpi4py, shared memory | 1.99, 1.95, 2.08 | 2.02, 1.97, 1.43 | 0.35, 0.36, 0.35 | 0.29, 0.29, 0.40 |
| Dask, 4 workers of 2 | 3.85, 5.16, 4.09 | not run | 0.61, 0.60, 0.53 | not run |

The second commit seals the constants, and leaves a far queue its last tasks. mpi4py and Dask get the ladder laid out by hand, so mpi4py does little but the
BLAS. Even it is only 1.7 times as fast as Dask there, and 2.1 times for MP2. What ferry adds is some 400 gets of the small factor on each rank, the puts of the result,
and in MP2 three new arrays. Not tried: fetching the next task's panels during this one, packing once for a whole node, and several machines.

| Milliseconds, on 4 nodes of 2 | `9243b656` | `4dcd29c6` |
|---|---|---|
| `a @ b`, 4096 each | 703, 887, 832 | 692, 730, 840 |
| `B @ d`, 400 x 200,000 | 105, 187, 127 | 22, 29, 30 |
| `B @ B.T`, which first makes the transpose | 849, 1,370, 1,075 | 587, 873, 641 |
| `einsum("ik,jk", B, B)` | | 198, 207, 203 |
