# A warning during `ferry_init_mpi` ended the new agent

**Found by** an independent test of a scheduler's signals. `9c759a98` has it too.

**How it showed.** The ranks caught `SIGUSR1`, and their process group got it while an agent started. Every rank got `FERRY_ERR_STATE`.

**Cause.** The shell that starts the agent had every signal at its default, and the agent ignored warnings only once it had reached `main`.

**Fix.** The shell begins with the four warnings blocked, since `posix_spawn` cannot ignore a signal. It then ignores them, which the agent inherits.

**Test.** `stories.warning_during_init_ends_mpi_agent` sends the signal every 0.2 ms through five starts.

**Cost.** None.

**Attack.** An independent test ran the story once with the fix and once without, where it failed, and read the change. The agent ignores those four signals anyway, so inheriting that changes nothing.
