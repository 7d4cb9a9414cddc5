# Polling through libarmci kept MPI from making progress

**How it showed.** An independent test of the clients had a rank post `MPI_Irecv` and poll a counter, which the sender raised after its `MPI_Send`. The job hung without a word.

**Cause.** Only collectives and `ARMCI_Lock` entered MPI, and `ARMCIX_Progress` was empty.

**Fix.** `ARMCIX_Progress` probes MPI. So does every call that can be polled with: gets, atomics, tries of a lock, fences and `ARMCI_Test`. Those do it at most once a millisecond, and more rarely where a probe is slow.
With `MPI_THREAD_SERIALIZED` they do not, since another thread may be in MPI; such a program calls `ARMCIX_Progress`.

**What lost.** A probe in every call: an oversubscribed Open MPI yields the processor in each. A thread for progress needs `MPI_THREAD_MULTIPLE`.

**Test.** [`stories.armci_polling_lets_mpi_progress`](../../tests/stories/armci_polling_lets_mpi_progress.sh).

**Cost.** Each of those calls reads the clock. That was not measured.

**Attack.** An independent test polled from four threads at once, with `MPI_THREAD_FUNNELED` and `MPI_THREAD_MULTIPLE`, and ran Global Arrays' tests and NWChem. Nothing failed.
