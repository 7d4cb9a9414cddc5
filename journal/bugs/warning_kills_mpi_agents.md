# A warning ended agents that ranks had started

**How it showed.** `mpirun` passed `SIGUSR1` on to each rank's process group. The ranks caught it in order to save, but their
agents died of it. So did the agent of a program under `nohup`, of `SIGHUP`.

**Cause.** Only `ferry run` made agents ignore warnings.

**Fix.** The agent ignores them itself, and also the other signals that serve as warnings or come from limits: `SIGXCPU`, and
`SIGXFSZ`, which a long log file raises under `ulimit -f`.

**Test.** `lifetimes.Unlaunched.AgentsOutliveWarnings`.

**Cost.** An agent whose ranks are ended by such a signal now outlives them by the few seconds that it takes to see that the job
is over.

**Attack.** A reviewer who did not write it sent the process group of a job without a launcher every signal that a program
can catch, but for those of faults and of stopping. `SIGPROF`, `SIGIO` and `SIGSTKFLT` still ended the agent, and are now
ignored too. The [launcher](launcher_dies_of_a_limit.md) died of two others.
