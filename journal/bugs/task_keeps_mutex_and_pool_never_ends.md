# A task kept its mutex, and the pool never ended

**How it showed.** The tester who attacked [the fix for locks in tasks](task_goes_on_without_its_lock.md) found it, and that fix had caused it. A task passed over an unlock
that timed out in a pause. Other ranks' tasks could not get the mutex, and were run again without end.

**Cause.** A refused lock spoilt its run, but a refused unlock did not.

**Fix.** It does now. The next run finds the mutex held, and unlocks it.

**Test.** `ATaskThatPassesOver.ARefusedUnlockOrEndOfAnAccessIsRunAgain`.

**Cost.** The lock of that run gives `FERRY_ERR_STATE`, since its thread holds the mutex already.

**Attack.** A tester who did not write it paused a node again and again under pools in C and Fortran whose tasks look at neither call, and in C, Fortran and Python whose
tasks repeat both. All ended with the right sum, and tasks that repeat their calls were never run twice. The fix does not help a task that looks at its locks but
not at its unlocks, which `ferry.h` tells it to repeat. Two that wait for two mutexes in opposite orders each keep the first, and wait for ever, as they did before. One that skips its
work when the lock gives `FERRY_ERR_STATE` never unlocks, and a Fortran lock without `stat` stops the program. Without the fix the test had not ended after a minute. With it, it passed 10 times in 10 on two cores.
