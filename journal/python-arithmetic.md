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

The goal was to beat Dask's `@` on the same cores. **It was not met.** `bench/matmul-against-dask` ran each in turn, with OpenBLAS 0.3.21
and Dask 2022.12, on 8 of an EPYC's 32 cores. The machine was shared with builds and simulations, at a load of 40 to 51.

| 4096 x 4096 doubles on 8 cores | Seconds | Median | Worst |
|---|---|--:|--:|
| ferry, 4 nodes of 2 ranks | 1.41, 1.53, 1.07 | 1.41 | 1.53 |
| Dask, 4 workers of 2 threads, chunks of 2048 | 0.69, 1.32, 0.90 | 0.90 | 1.32 |
| Dask, 4 workers of 2 threads, chunks of 1024 | 0.79, 1.33, 0.82 | 0.82 | 1.33 |
| Dask, 4 workers of 2 threads, chunks of 512 | 2.72, 3.34, 2.11 | 2.72 | 3.34 |
| Dask, threads of one process, chunks of 2048 | 0.80, 0.66, 0.74 | 0.74 | 0.80 |
| Dask, threads of one process, chunks of 1024 | 0.65, 0.84, 0.63 | 0.65 | 0.84 |
| Dask, threads of one process, chunks of 512 | 1.68, 1.45, 1.39 | 1.45 | 1.68 |

In that crowd the bare BLAS calls of eight ranks, with a barrier and no data moved, took 0.59 and 0.67 s in two medians of seven, for 0.4 s of CPU
each. A rank's share is fixed, so the slowest core sets the time, while Dask hands chunks to whichever thread is free. With ferry's
transfers a rank uses about 0.5 s of CPU, and each agent 0.09 s. ferry also allocates and fills two copies of the product.
Panels of 2^19 to 2^22 elements, and a scratch array that is reused, changed nothing that could be told from the noise.
Not tried: a quiet machine, larger matrices, and fetching a panel once for all the ranks of a node.
