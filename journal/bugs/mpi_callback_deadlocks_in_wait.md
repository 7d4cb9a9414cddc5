# Open: an MPI operator that calls ferry hangs a wait

**How it shows.** A program begins `MPI_Iallreduce` with an operator of its own, which calls `ferry_get`, and then enters `ferry_barrier`. The rank hangs.
The last release ran that program.

**Cause.** [ferry's waits probe MPI](mpi_send_hangs_in_ferry_barrier.md) whenever they look at their clock, and most hold the lock of the rank's ops just then.
MPI runs the operator in that probe, and the get waits for the lock that its own thread has. Generalised requests have such callbacks too. By the code, so does
an operator in Python that waits for the interpreter's lock, while that lock's holder waits for ferry's; that was not tried.

**What might mend it.** Waits could probe where they sleep, and have dropped the lock, as a pool's now do. The inner call would then still share its thread's deadline and
profile with the outer one, and would probe MPI from within MPI. Or every call could be refused while its thread is probing, which costs each a look at a flag.

**Until then,** finish such a reduction before waiting in ferry, or call `ferry_set_progress(NULL)`.

**Script.** `tests/open/mpi_callback_deadlocks_in_wait.sh`.
