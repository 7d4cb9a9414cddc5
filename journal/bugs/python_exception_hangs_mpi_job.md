# Open: python exception hangs mpi job

**How it showed.** An uncaught exception on one rank inside `with ferry.session(MPI.COMM_WORLD):` hangs the whole job for ever. The rank
never leaves ferry: it counts as failed only when its process has gone, and mpi4py's MPI_Finalize at exit waits for the others, who wait for
it in ferry. The same holds under `ferry run` whenever the process outlives the exception, as with a thread that is no daemon (the second
case).

**Cause.** session() does nothing on an exception, and ferry.h has no call by which a live process can fail.

**Fix.** None yet. The script says what is known.

**Test.** [`open.python_exception_hangs_mpi_job`](../../tests/open/python_exception_hangs_mpi_job.sh), which is expected to fail.
