# A task kept its mutex, and the pool never ended

**How it showed.** The tester who attacked [the fix for locks in tasks](task_goes_on_without_its_lock.md) found it, and that fix had caused it. A task passed over an unlock
that timed out in a pause. Other ranks' tasks could not get the mutex, and were run again without end.

**Cause.** A refused lock spoilt its run, but a refused unlock did not.

**Fix.** It does now. The next run finds the mutex held, and unlocks it.

**Test.** `ATaskThatPassesOver.ARefusedUnlockOrEndOfAnAccessIsRunAgain`.

**Cost.** The lock of that run gives `FERRY_ERR_STATE`, since its thread holds the mutex already.
