# A contraction's bits depended on which rank took a task

**Found by.** `Bindings.PythonEinsumSurvives`, which failed in one run of three with conda-forge's NumPy 2.5.

**How it showed.** One element differed in its last bit. Dealing out the tasks at random changes the same element in `9c759a98`, with no
crash.

**Cause.** A rank on the tile's node used a part of it in place, with gaps between the rows, while others fetched it without gaps. That
OpenBLAS adds in another order if there are gaps: 822 of 9,689 random products with a vector differed, 170 of 1,196 dot products, and none
of 19,115 matrix products. Alignment, the other suspect, changed nothing. Nor did anything with Debian's NumPy.

**Fix.** A panel is used in place only if it lies as a fetched one would.

**What lost.** Sparing matrix products would rest on one BLAS and one processor. Two tests with other shapes passed without the fix, so the
story keeps the shapes that failed.

**Test.** `stories.python_bits_ignore_who_computes`. It can fail only with such a BLAS.

**Cost.** With a matrix of 3,000 squared on four ranks, by turns on a busy machine, `v @ a` took 34.5, 39.0 and 32.7 ms, against 18.8, 19.7
and 30.2. `a @ v` and a matrix product did not change.

**Attack.** An independent test read the change, and ran the previous version's Python tests on it, with NumPy 1.24 and 2. It found nothing
here.
