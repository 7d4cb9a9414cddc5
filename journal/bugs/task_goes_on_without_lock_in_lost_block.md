# A task went on without a mutex that lay in a spoilt block

**How it showed.** The tester who attacked [the fix for lost mutexes](task_goes_on_without_lost_lock.md) found it. Two crashes in a phase had lost the partial sums of the block in which a mutex lay.
Tasks passed over `FERRY_ERR_LOST` from their locks, and the pool ended with `FERRY_OK` and a wrong sum.

**Cause.** That error comes from the check of the address, and only the lock's own status was noted.

**Fix.** The status of the whole call is noted.

**Test.** `Phase.ATaskThatPassesOverAMutexInASpoiltBlockFailsItsPool`.

**Cost.** None.

**Attack.** A tester who did not write it reran the script five times, four of them on two cores, and the pool always ended with `FERRY_ERR_LOST`. The test fails without the fix, and passed ten times
of ten on two cores. No other scene was tried.
