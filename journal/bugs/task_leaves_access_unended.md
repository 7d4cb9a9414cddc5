# A task passed over the refused end of an access, and its stores never arrived

**How it showed.** A tester of the pools and groups found it. `ferry_access_end` was refused in a pause, and the task did not look. The pool ended well, and
another rank read 0 for 7. With a put in its place the task was run again.

**Cause.** That end is a write, but was not watched as other writes are.

**Fix.** It spoils the run, unless the thread ends the access again at once. So the next run makes the stores. As `ferry.h` says, the first access stays open
until the program ends it.

**Test.** `ATaskThatPassesOver.ARefusedUnlockOrEndOfAnAccessIsRunAgain`.

**Cost.** Such a task is run once more.

**Attack.** A tester who did not write it paused a node under pools in C, Fortran and Python. A task that passed over the end was run again, and one that repeated it was not.
The access that stays open still does harm, as it did before: its rank read its own old 7 where another had since put 100, and the segment could be neither sealed nor
freed. Other ranks read the right value. Without the fix the test had not ended after a minute. With it, it passed 10 times in 10 on two cores.

**How it ended.** The end [repeats itself](../errors-in-tasks.md), so no access is left open in a pool that ends well. The test is
`ATaskBehindAStuckPut.SitsOutAnUnlockOrTheEndOfAnAccess`, in which the rank then reads another's put.
