# ARMCI_Lock called MPI from any thread

**How it showed.** A program had asked for `MPI_THREAD_FUNNELED`. A second thread waited in `ARMCI_Lock`, which called MPI from there.

**Cause.** `ARMCIX_Lock_hdl` let MPI make progress whatever the thread.

**Fix.** Only the main thread does so, unless MPI has `MPI_THREAD_MULTIPLE`. The same loop also [kept agents busy](mutex_waiters_burn_cores.md).
Its attempts are now a sixty-fourth of the wait apart, up to 50 ms, and MPI is served in between as often as before.

**Test.** `Armci.AnotherThreadWaitsForAMutexWithoutMpiAndAsksRarely`, in `mpich.armci.nodes_of_2` and its like.

**Cost.** After a wait of more than 64 ms, a free mutex is noticed later. Speed was not measured.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
