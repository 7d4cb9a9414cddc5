# Under mpirun, an agent ended in a long cut if its ranks and the filter of their errors had

**How it showed.** A node's ranks wrote their errors to a filter, as with `mpirun sh -c 'program 2>&1 | head'`. In a cut, the ranks and the filter
ended, and `mpirun` went on. Ten times `FERRY_EXPEL` later the agent ended, and its memory was gone after the cut.

**Cause.** The agent took an unread standard error for the end of `mpirun`.

**Fix.** The process of `mpirun` on that machine must have ended too. It is the nearest ancestor of the rank without its variables (`agent/mpirun.cpp`).

**Test.** `lifetimes.unlaunched_cuts.filtered` fails without the fix. Where the other stories end a stand-in for `mpirun`, that is now the rank's parent.

**Cost.** An agent that cannot see that process, as in a container, [stays](rankless_agent_outlives_job.md) after a loss of power.

**Attack.** A reviewer who did not write it ran such cuts under the real launchers, with a stand-in for `ssh`. Open MPI's lost nothing, but
[MPICH's did](mpich_proxy_ends_agent_in_cut.md). After a loss of power and the end of either `mpirun`, the last agent ended as promised.
The stories of `unlaunched_cuts` kept their limits and their checks when the stand-in became the rank's parent.
