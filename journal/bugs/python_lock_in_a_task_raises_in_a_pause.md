# In a task, Python's lock() and unlock() raised during a pause

**How it showed.** One of two nodes was paused for longer than `FERRY_TIMEOUT`. `lock()` and `unlock()` in a task raised `Unreachable`, which ended
the job. At `6bee394d` they waited. No release had this fault.

**Cause.** They had relied on the longer timeouts of a task's thread. [Those went](../errors-in-tasks.md), and Python's calls are not repeated by the library.

**Fix.** While a pool is open both repeat themselves, as the package's other calls do.

**Test.** `Silence.test_a_task_waits_to_lock_and_to_unlock` in `tests/bindings/python_test.py`.

**Cost.** In a pool, `lock()` also waits for a holder that keeps the mutex, until `FERRY_GIVE_UP`, as in C.
