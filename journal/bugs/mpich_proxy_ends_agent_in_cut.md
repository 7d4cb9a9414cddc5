# Under MPICH, an agent took the end of its machine's proxy for the end of the job

**How it showed.** MPICH's `mpirun` started three nodes through a stand-in for `ssh`. Each rank wrote its errors to a filter that had ended. In a cut,
node 1's rank ended, and the job went on. Ten times `FERRY_EXPEL` later that node's agent ended, and a get after the cut gave `FERRY_ERR_LOST`.

**Cause.** The agent [watches the process of `mpirun`](filter_ends_agent_in_cut.md) on its machine. Open MPI's stays until the job ends. MPICH's leaves
once its ranks have ended and nothing can write to it, and behind a filter the agent cannot.

**Fix.** MPICH's process counts only if it holds the other end of the agent's standard error, since it then stays for the agent.

**Test.** `lifetimes.unlaunched_cuts.proxied` fails without the fix, and the job under the real MPICH now loses nothing. `.mpich` shows that agents
still end with an `mpirun` that reads their errors.

**Cost.** Under MPICH and behind a filter, [an agent stays](rankless_agent_outlives_job.md) after a loss of power.

**Attack.** A reviewer who did not write it ended a rank in a long cut under the real MPICH. The errors went to the proxy, to its pipe for output, to
a file, to `/dev/null`, and to a filter that lived or had ended. No agent ended early, and no get failed. After a loss of power and the end of `mpirun`, the
agents ended in every form tried but `/dev/null`, where by reading one stayed before the fix too.
