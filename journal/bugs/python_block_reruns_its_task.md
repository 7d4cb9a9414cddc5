# A pause had a Python task run twice if it used a block

**How it showed.** A task did `with counter.access(write=True) as count: count += 1` on unmirrored memory whose node was paused for longer than
`FERRY_TIMEOUT`. The block waited, and its store was made. The task was then handed out again, and the counter became 2. No rank had failed.

**Cause.** A get that times out spoils the task's run, unless the binding says that it repeats the call. Python said so for transfers, but
not for the beginning of a block, or for its catching up.

**Fix.** It says so for those too.

**Test.** `test_a_task_whose_block_waits_is_run_once`, in `Bindings.PythonSilence`.

**Cost.** None.

**Attack.** A reviewer who did not write it only read it. Each call of a block that can time out is excused, from its beginning to its end.
