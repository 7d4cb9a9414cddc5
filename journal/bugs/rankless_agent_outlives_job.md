# Open: without any launcher, an agent can outlive a job that a loss of power has ended

**How it showed.** Node 1's rank died, and the job went on. Later node 0 lost power, and the job ended. Node 1's agent stayed until it was
killed. It said so, and how. It used to end after ten times `FERRY_EXPEL`.

**Cause.** It is the price of the fixes for [long_cut_ends_unlaunched_agents](long_cut_ends_unlaunched_agents.md) and
[agent_without_ranks_ends_in_cut](agent_without_ranks_ends_in_cut.md). A machine without power looks like one that is cut off.

**Fix.** In part. Under `mpirun` the agent now ends, once that has stopped reading its standard error. What is left is a job whose ranks
were started in another way, [as by `srun`](lost_reader_ends_agent_in_cut.md), or write their errors to a file. There the agent sees exactly what it would in a long cut, after which the job may
need its copies, whenever its own ranks went. Any limit on its wait would let a cut of that length destroy them. The end of the ranks' parent is
no evidence either, since a wrapper ends with its rank.

**Test.** `lifetimes.unlaunched_cuts.rankless` fails without the fix. `stories.rankless_agent_outlives_job` is for the second fix.

**A second fix.** Not every agent's copies are needed. One whose ranks' writes have all been delivered, and of whose memory node 0 has a copy, now ends after `FERRY_GIVE_UP`, and says so. If that was only a cut, the job sees one crash.
It counts on node 0 alone, since other agents without ranks may be leaving too. Node 0 itself, and agents that share memory with each other, still stay: `open.rankless_host_outlives_job`.

**Cost.** The agent keeps its memory and its port until somebody kills it.

**Attack.** A reviewer who did not write it let node 1's rank die, and later took node 0's power, under real launchers. With Open MPI the last agent ended
10 s later (`FERRY_EXPEL=1s`). With MPICH it stayed, and so did `mpirun`, which waits for that agent's standard error to close. The agent's message says
what to kill, and that ended both. The reviewer found no way to let agents end with their ranks again, as they once did, without the loss.
An independent test of the second fix [lost unmirrored memory in a short cut](short_give_up_takes_memory.md). The agent now waits for at least `FERRY_EXPEL`.
