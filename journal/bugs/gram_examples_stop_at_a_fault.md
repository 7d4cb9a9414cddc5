# The examples `gram.py` and `gram.f90` stopped at a fault

**How it showed.** With `--survive`, both ended with an error and no answer if a node died. On two nodes a pause longer than
`FERRY_TIMEOUT` was enough.

**Cause.** They took their work from a counter of their own, which nobody finishes for a failed rank, and they stopped at a timeout.

**Fix.** They take it from a pool. The one in Fortran also passes over failed ranks in its allocation and at its end, and prints from a pool.

`sum.c` adds up the ranks' own numbers, so it has no answer without one of them. It still stops with a message at any error.

**Test.** `Example.FortranSurvives` and `Example.PythonSurvives`.

**Cost.** `gram.f90` is longer. The guide's `tasks.c` is now the only program that shows a counter.

**Attack.** A reviewer who did not write it read both examples, and found nothing.

**Attack.** A reviewer who did not write it ran `gram.f90` 75 times on three nodes, with one killed in its first 25 ms. Each run printed the right trace.
