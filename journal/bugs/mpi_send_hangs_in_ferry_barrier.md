# An open MPI message hung ferry's waits

**How it showed.** A rank began an `MPI_Isend` of 8 MiB and called `ferry_barrier`. The receiver never arrived, and nothing was printed.
`MPI_Barrier` and `libarmci` had no such trouble.

**Cause.** MPI moves a long message only while both ranks call it, and ferry slept.

**Fix.** `ferry_init_mpi` gives the library a function that probes MPI. Waits for ranks, values and mutexes call it after 200 µs, and
then nap for at most 1 ms. At first every wait did, which [hung operators that call ferry](mpi_callback_deadlocks_in_wait.md). The probe asks the rank itself for an
unlikely tag, so it needs no communicator of its own, and names no rank that may have failed. Python passes the addresses of MPI's
functions, since a callback into Python would need the interpreter's lock, and swallow Ctrl-C. Fortran calls `ferry_set_progress`.

**Not chosen.** A thread that calls MPI needs `MPI_THREAD_MULTIPLE`. Finding MPI by `dlsym` needs each MPI's constants.

**Test.** `MpiMovesOn.*` under both MPIs, and `stories.mpi4py_moves_on_in_barrier`.

**Cost.** Under MPI a waiting rank wakes a thousand times a second. 16 MiB took 15 to 30 ms under Open MPI, and 50 to 65 ms under MPICH.

**What is left.** With `MPI_THREAD_SERIALIZED` ferry cannot know whether another thread is in MPI, and does not call it. A program that
polls with gets or `ferry_test` must call MPI in its loop.
