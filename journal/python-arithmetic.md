# Python arrays that compute, and that give NumPy's answer or raise

**Problem.** A separate review got four wrong answers from Python with no exception. And a global array could not sum or
multiply, so programs called NumPy on it, which fetched the whole array to every rank.

## Wrong answers

**`a[0] += 1` lost updates:** about 1,200 of 4,000 arrived. Python shows the array a read and then an assignment.

| Option | Why not, or why |
|---|---|
| Return a proxy that accumulates | A lazy value is what once made `x == 1.0` false. |
| Return subclasses that remember being added to | They would leak into every result, and `numpy.bool_` has only its two values. |
| Refuse an assignment to the index that was just read | `old = a[0]; a[0] = 5` is a correct program. |
| **Look at the caller's bytecode** | Values stay NumPy's own. It takes 33 lines, tried by themselves on Python 3.9 to 3.13. |

Compiled callers, such as Cython's, have no bytecode and are not caught. Reads are now read-only too, which catches `a[0][1] = x`.

**A dead rank's tile stayed zero.** The body of a `with` block cannot be run again. So `local_tiles` became a collective, which
raises on every survivor, and `fill_tiles` takes a function, which can be. Work that a program divides by rank number remains its
own to finish. The guide had promised more than that.

**Relatives,** found by reading: `a == b` was false for equal arrays; a 32-bit swap took any operand; ranks could pass different values
to `fill` or `array`, and got a mixture; an error in one rank's share left the others waiting; and a maximum over the ranks kept a
NaN only if it was the first rank's.

## Computing through a crash

**No step writes what it reads.** So a step can be repeated, and `survival.share_out` is all the recovery there is. `a += b` goes through
a second array, at twice the memory. A pool of tasks would add in place, but could not multiply, and its outputs cannot be read.

**A sum is one number for each holder of tiles,** added in their order, so its bits do not depend on who computed which.

**Temporaries.** `2 * a + b` leaves an array that nobody can name, and freeing is collective. So each allocation first asks which arrays
no survivor still refers to. That costs one more reduction.

**A transpose is a sealed copy.** A view would cost nothing, but saves, pools and `local_tiles` would each have to know of it.

## What the tests can see

`properties_test.py` keeps Hypothesis outside the job, so any node may die. It passed at once, which proved nothing: of five planted
faults it found two. Hypothesis keeps its first ten programs tiny, we ran twelve, and random shapes seldom fit a product. With thirty
programs, factors made to fit, and a crash that may fence first, it finds all five. That run has 1,483 statements and 21 crashes.
`crash_anywhere_test.py` kills a node before each library call that its rank makes in each operation. Neither has found a fault in the real code.

## Against Dask

The goal was to beat Dask's `@` on the same cores. **ferry narrowly beats Dask's workers, but not the threads of one process,** which move
nothing and keep one copy. All figures are for doubles, with OpenBLAS 0.3.21 and Dask 2022.12, on 8 of the 32 cores of a virtual EPYC
that was shared with builds and simulations. ferry had 4 nodes of 2 ranks, and Dask 4 workers of 2 threads, or 8 threads.

`bench/matmul-against-dask` ran each in turn, three times. Dask is shown with the best of its three sizes of chunk. The worst run is bold.

| M, K, N | Load | ferry, seconds | Dask's workers | Dask's threads |
|---|---|---|---|---|
| 2048 each | 73 to 50 | 0.11, 0.10, **0.13** | **0.19**, 0.16, 0.18 | 0.08, **0.17**, 0.12 |
| again | 66 to 64 | 0.22, **0.28**, 0.19 | 0.24, **0.36**, 0.23 | **0.15**, 0.12, 0.11 |
| 4096 each | 50 to 33 | 0.65, **0.80**, 0.74 | **0.94**, 0.75, 0.85 | 0.58, **0.77**, 0.56 |
| again | 61 to 42 | **1.08**, 0.89, 0.96 | **1.17**, 0.95, 1.05 | 0.67, **0.74**, 0.67 |
| 3001, 5003, 2503 | 114 to 60 | **0.87**, 0.56, 0.65 | **0.91**, 0.64, 0.80 | 0.38, **0.48**, 0.42 |
| again | 63 to 66 | 0.69, 0.77, **0.79** | 0.74, 0.86, **0.94** | 0.31, **0.59**, 0.44 |

ferry's median is below the workers' in all six rows, but in five by only 8 to 19%, which is less than runs differ among themselves.

The first version had lost to both: 1.41, 1.53 and 1.07 s for 4096, against 0.79, 1.33 and 0.82 for the workers, at a load of 40 to 51.
That was another hour's crowd, and the code explains only a part of the difference. Here both versions take turns in one job,
at a load of 60 to 114. Each figure is the median of nine: wall seconds, and in brackets a rank's CPU seconds.

| | 2048 | 4096 | 3001, 5003, 2503 |
|---|--:|--:|--:|
| New arrays for each panel and each term | 0.24 (0.087) | 1.49 (0.60) | 1.02 (0.38) |
| **Scratch memory that is kept** | 0.20 (0.073) | 1.30 (0.51) | 0.81 (0.31) |
| The same, into a result that exists already | 0.20 (0.072) | 1.24 (0.50) | 0.80 (0.31) |
| One BLAS call on each rank, and a barrier | 0.15 (0.060) | 1.14 (0.47) | 0.61 (0.26) |

**The waste was the first touch of memory.** For 4096, a rank went through 240 MiB of new arrays, and spent 0.06 to 0.10 s in the kernel.
Reusing memory within one product left 0.07 s, which is why an earlier trial of that saw nothing. Keeping it between products leaves 0.015 s.
It costs 56 MiB a rank at that size, and a rank's first product gains little. Memory that was in use at an exception is dropped, since a get may still land in it.

| Also tried, for 4096 | What happened |
|---|---|
| Panels of 2^21 or 2^22 elements | 0.01 s less adding, for twice and four times the panels' memory. |
| One panel, so nothing to add | With new memory, 0.25 s in the kernel. Its size has no bound. |
| Panels in `ferry.buffer` | The gets took 0.003 to 0.014 s less CPU, but the BLAS was slower in three of four pairs of runs, at various sizes. Uneven shapes gain nothing, since only whole pages land in place. |
| Each rank begins at another panel | Nothing, on one machine. |
| Idle ranks take quarters or eighths of others' tiles | The wait at the end fell from 0.11-0.18 s to 0.05-0.09, but more is fetched and packed. The whole took 0.76 to 1.04 s against 0.76 to 1.20. It would need a recovery of its own. |
| Reusing an unreachable array for the result | The third row above is the most that it could give. |

**What remains,** for 4096 at a load of 33: the BLAS takes 0.45 s of a rank's CPU, gets 0.03, adding 0.015, and the agents 0.045 for each rank.
Everyone waits 0.05 s while the last result is freed and two copies of the new one are reserved. And ranks wait 0.11 to 0.14 s for the slowest, since their shares
are fixed, while Dask hands chunks to whichever thread is free. A rank spends its time on gets in starting them, and not in waiting for them, so they
probably overlap little with the BLAS. That costs nothing where the agents share its cores, but `ferry.buffer` deserves another trial on a real network.
Not tried: a quiet machine, several machines, and fetching a panel once for all the ranks of a node.
