# An exception in one rank hung the job

**How it showed.** One rank raised inside `with ferry.session(MPI.COMM_WORLD):`. Its `MPI_Finalize` waited for the others, who waited for it
in ferry. So it was under `ferry run` too, if a thread kept the process alive.

**Cause.** A rank counted as failed only when its process had gone.

**Fix.** The new `ferry_fail` makes a rank's calls return, in all its threads, and `ferry_finalize` then leaves at once. `session()` makes
the first call when an exception passes. The second follows once those calls have returned: after a second, or at the next `init()`, or at the
exit of a process that had a communicator (`failing.py`). That second lets the rank print its error and exit first, so that the job's
status is its own.

**Test.** `Bindings.PythonFailing`; `test_a_job_can_follow_one_that_ended_in_an_exception`, in `Bindings.PythonCommunicator`.

**Cost.** A program that catches the exception outside `session()` can no longer go on in that job. Each call tests one more flag, and
`for_python.h` has one more function. Speed was not measured.

**Attack.** A reviewer who did not write it failed up to 60 jobs in a row in one process, under 1, 3 and 16 threads that kept calling.
[The rank did not always leave](busy_threads_keep_failed_rank.md), which is mended. No job of MPI's was tried.
