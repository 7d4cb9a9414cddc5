# Threads that kept calling held a failed rank in its job

**How it showed.** A rank raised inside `ferry.session()` while sixteen threads went on calling ferry and catching its errors. In one
of 18 tries the rank had not left after 5 s, and other ranks would have waited for it.

**Cause.** [It left](python_exception_hangs_mpi_job.md) only at a moment when no thread was in the package. And a call that began just after
that moment read the client while it was being deleted.

**Fix.** After `ferry_fail` a call is refused before it touches the client, and `ferry_rank` and its like take a lock. So the rank waits only
for the calls that were under way.

**Test.** `test_threads_that_keep_calling_keep_no_failed_rank_in_its_job`, in `Bindings.PythonCommunicator`;
`Lifetime.ThreadsMayGoOnCallingWhileARankThatHasFailedLeaves`; `KeepsNoRankFromFailing`, in `faults`.

**Cost.** Each call tests one more flag. Speed was not measured.

**Attack.** A reviewer who did not write it had a rank raise while six threads kept opening write blocks, taking a mutex, getting, and dropping
requests. In all of four runs the other rank heard of it within 1.5 s, and nothing crashed.
