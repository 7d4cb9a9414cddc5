# A Python task was run again for a wait that it had sat out

**How it showed.** `Bindings.PythonSilence` never ended. Its task stops a node, and then does a `fetch_add` on that node's unmirrored memory.
Every run was followed by another, and each added to the counter again.

**Cause.** Since [task_uses_bytes_that_never_came](task_uses_bytes_that_never_came.md), any wait that times out spoils the run, as the library cannot
tell whether the program has noticed. But in a pool the Python package repeats such a call itself, or raises.

**Fix.** The package says so after each transfer or wait that has timed out (`ferry_excuse_timeout`). That takes back only the last call's lapse.
So a run stays spoilt if other code in its thread has passed over a timeout, or if an accumulate has been dropped. An access that times out still spoils it.

**Test.** `Bindings.PythonSilence`, unchanged.

**Cost.** One more function in `for_python.h`, and one more Python call in each transfer. Speed was not measured.

**Attack.** A reviewer who did not write it stopped a node in a task, between two accumulates. The task then made a get, a put, a read of an array, or one or two
requests that it waited for later. Each task ran once, and each sum was right.
