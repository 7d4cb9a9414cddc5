# Pools in Python and Fortran gave up after hours

**How it showed.** With both agents of a job stopped, a pool in Python or Fortran did not say that it was waiting. With default settings
it would have said so every 5 minutes, and given up after about 2.6 hours, though `FERRY_GIVE_UP` is 5 minutes.

**Cause.** [A pool's calls wait `FERRY_GIVE_UP` longer](long_outage_ends_pool_loop.md), for a loop in C that ends at its first error. The
bindings repeat those calls themselves, and count each as one timeout at most, since the process may have been stopped in it.

**Fix.** A binding that will repeat such a call tells the library, which then keeps to the usual timeout. That holds for one call of
one thread, so C code in the same process, and Fortran with `stat`, still outlast an outage.

**Test.** `Bindings.PythonOutage` and `Bindings.FortranTaskInAPause.outage`.

**Cost.** The library exports one more function, which is not public.

**Attack.** A reviewer who did not write it ran Python pools with two threads on each of three ranks, and a timeout of 200 or 300 ms. One agent, or all
for twice `FERRY_EXPEL`, was stopped before the pool, in a task, in its last task, and at random moments of 30 pools. Every sum was exact. With
`FERRY_GIVE_UP=3s` the loops raised `GaveUp` before an outage of 14 s was over. While the pool began, the ranks waited as in any collective, and
Python said nothing. Fortran was only read.
