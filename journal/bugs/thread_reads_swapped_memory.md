# A thread that read an array during `a += b` got another array's values

**How it showed.** One thread read `x[0]`, and was held up after it had worked out the address. The main thread ran `x += 1` and `t = 77 * one`. The read gave 77, and not 0 or 1.

**Cause.** An update [changes memory](../python-speed.md) with its result. The old memory is then freed, or given to the next array.

**Fix.** If any rank has a second Python thread, the update copies its result back. That vote travels with the first round.

| Option | Why it lost |
|---|---|
| Each read holds on to its segment | A large result is freed at once, by a collective that would have to wait for such reads. And a thread's late write would vanish. |
| A lock on every array | Each read of one element would pay for it |

**Cost.** A harmless thread, such as that of a progress bar, costs an update two more rounds and a copy.

**Test.** `Bindings.PythonLoops`: `test_another_thread_reads_old_values_or_new_ones`.
