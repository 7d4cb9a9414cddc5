# A task passed over a get that found no room, and the pool ended well

**How it showed.** A tester of the pools found it. With mirrored memory and no crash, a task's get gave `FERRY_ERR_NO_MEMORY` while its rank's heap was full for a moment.
The task added what its buffer held, and the pool ended with `FERRY_OK` and 0 for 5.

**Cause.** Only a timeout spoilt a run. A refused accumulate, which left its term out, went unnoticed in the same way.

**Fix.** A transfer, lock, unlock or beginning of an access that gives `FERRY_ERR_NO_MEMORY` spoils the run too, unless the task calls `ferry_last_error` before it goes
on to add. Python and Fortran do. Room may never come, so two things bound the repeats. From its second run on, a task may make up for the call by trying again at once, for
as much or less. And after three such runs, `ferry_tasks_next` gives `FERRY_ERR_NO_MEMORY`, and leaves the task to the other ranks.

**Test.** `TaskWithoutRoom.*`.

**Cost.** A task in C that tries again, and does not call `ferry_last_error`, is run twice. One that carries on in another way, and is refused in every run, is handed on, and
may end its pool with `FERRY_ERR_TASK`. Each transfer makes two more tests. [One case stays open](next_call_is_taken_for_a_retry.md).

**Attack.** A tester who did not write it ran the case again, and ran pools under `ulimit -d`, `-v` and `-f`. In Python, tasks that halved a refused accumulate ran once, and their
sums were right. In C the cost showed with no fault at all, in programs that had been right and that did not call `ferry_last_error`. Ten tasks that fell back from a refused access to a
get at its address took twenty runs, so each made its `ferry_fetch_add` twice. Where the first get was at another address, the pool ended with `FERRY_ERR_TASK` and had added
nothing. No sum was wrong. Without the fix three of the four tests hang, and the fourth is their control. With it they passed ten times on two cores.
