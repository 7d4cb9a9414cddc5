# Linear algebra that survives

**Problem.** With no distributed solve or eigensolver, every rank of a user's program worked on the whole matrix.

## Cholesky and the solves

A task must be safe to run again, and a pool's outputs cannot be read inside it.

| Design | For n² elements in blocks of b² | |
|---|---|---|
| Right-looking: each pool accumulates into the rest of the matrix | Writes n³/6b elements, each mirrored | Not built |
| An array for each column of blocks, sealed so that nodes cache it | Writes everything twice, and allocates for each column | Not built |
| **Left-looking: each task puts one block of the factor** | Writes each element once, and reads n³/6b | A pool has no output. Its tasks read only earlier columns, so a put can be repeated. |

The first task of a pool also factorises the next diagonal block, since it has that row at hand. That saves a pool for
each column, in which all ranks but one would idle.

Seconds for n = 6,144 on two nodes and two cores, as the median of three by turns, under a load of about 45 on 32 cores:

| Edge 256 | 512 | 768, as chosen | 1,024 | 1,536 | 768, with fixed shares in place of pools |
|--:|--:|--:|--:|--:|--:|
| 1.63 | 1.63 | 1.69 | 1.68 | 2.34 | 1.71 |

So a pool costs nothing against fixed shares, and the edge hardly matters while each rank has several tasks.
[The page](../docs/linalg.md#speed) has the times against Dask. Two ranks with mirrors are no faster than one thread of
SciPy there, as their agents share the same two cores. Without mirrors, on one node, the four calls took 1.7, 0.6, 2.0 and
2.2 s. Nobody has timed more ranks or a real network, where the n³/6b reads will count.

A solve with a strip of columns for each rank is one pool. With fewer, one rank would read the whole triangle. So pools
then take turns: one solves two blocks of rows, and the next accumulates into all later rows.

**Errors in tasks.** A task that catches its error counts as finished. If its rank then died before telling the others,
they would return a factor with a hole. So a fault in the data, such as a negative pivot, is stored in mirrored memory
within the task. Any other error hands the task back, and the ranks vote after the pool.

## Eigenpairs

The method is Davidson's on a block, and restarts from the best vectors and those of the step before. The long vectors go
through `einsum`, which uses the matrix where it lies; a pool would move all of it in every step. A pool of one task does
each small `eigh`, since ranks with different processors would otherwise pass different bits to the next contraction.

Chemists start from unit vectors and divide by `diagonal - value`. The first misses a state of another symmetry, and the
second stalls on a diagonal matrix. So the start is random, and the divisors are positive.

[When to stop](bugs/excited_state_passes_for_lowest.md) was mended later, and [then again](bugs/rounding_floor_hides_eigenvalues.md), which added steps to these, for the four lowest of 400:

| Diagonal | Dominant diagonal | Lowest state has a high diagonal | Cluster | Random | Diagonal from 1 to 10⁹ | Second differences |
|--:|--:|--:|--:|--:|--:|--:|
| 13 | 14 | 12 | 47 | 51 | 52 | 370 |

**Two wrong answers in the first version,** which passed its tests on ordinary matrices:

- Residuals were measured against the matrix's norm. One diagonal element of 10¹² made it stop after three steps, with
  errors of 37 in values near 2. They are now measured against the wanted values, but need not beat 200 roundings of the
  norm. Second differences took 258 steps before.
- In single precision, a matrix of size 10⁻²⁵ had residuals whose squares were zero, so the first step "converged". The
  operator is now divided by a power of two.

A step is some thirty collective calls, 30 to 60 ms on the loaded host however small the matrix. That is why one process of
SciPy is twice as fast at n = 6,144.
