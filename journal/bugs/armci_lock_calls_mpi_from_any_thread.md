# Open: armci lock calls mpi from any thread

**How it showed.** A program has asked MPI for MPI_THREAD_FUNNELED. A second thread waits in ARMCI_Lock, which calls MPI from that thread.
MPI leaves the result undefined.

**Cause.** ARMCIX_Lock_hdl (armci/atomics.cpp) calls let_mpi_progress whatever the thread.

**Fix.** None yet. The script says what is known.

**Test.** [`open.armci_lock_calls_mpi_from_any_thread`](../../tests/open/armci_lock_calls_mpi_from_any_thread.sh), which is expected to fail.
