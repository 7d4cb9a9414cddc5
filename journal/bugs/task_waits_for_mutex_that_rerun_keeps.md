# Open: tasks that pass over a refused unlock can wait for each other

**How it showed.** The tester who attacked [the fix for refused unlocks](task_keeps_mutex_and_pool_never_ends.md) found it, and it is older than that. Two tasks take two
mutexes one after the other, in opposite orders. They repeat a refused lock, but do not look at their unlocks. After one pause each keeps its first mutex, and waits for the other's.

**Cause.** A refused unlock only spoils the run, and these tasks never reach the next one. `ferry.h` says to repeat that call, but the model says that a task need not look at timeouts.

**Fix.** None was tried. A thread's next lock could first finish its refused unlocks.

**Test.** [`open.task_waits_for_mutex_that_rerun_keeps`](../../tests/open/task_waits_for_mutex_that_rerun_keeps.sh), which is expected to fail.
