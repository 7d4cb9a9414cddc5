# A task went on without a mutex that was lost, and the pool ended well

**How it showed.** The tester who attacked [the fix for lost reads](task_adds_what_it_could_not_read.md) found it. A mutex lay in unmirrored memory, whose node crashed. Tasks passed over
`FERRY_ERR_LOST` from their locks, and the pool ended with `FERRY_OK` and about 9,850 for 10,000.

**Cause.** A lock did not count as a read.

**Fix.** It does now, so the pool ends with `FERRY_ERR_LOST` unless the task has asked about the error.

**Test.** `TaskWithLostInput.FailsItsPoolIfThatIsItsMutex`.

**Cost.** As for lost reads.

**Attack.** A tester who did not write it locked lost mutexes in tasks in Python, also from four threads, and in Fortran. Tasks that caught the
error or took its `stat` ended their pools well, with right sums. The others raised or stopped. The test fails without the fix, and passed 15
times on two cores. The fix had missed one case: a mutex in a block whose partial sums were lost in an earlier phase is refused before it
is tried, and that `FERRY_ERR_LOST` was not noted. The pool ended with `FERRY_OK` and about 9,800 for 10,000, three times out of three.
