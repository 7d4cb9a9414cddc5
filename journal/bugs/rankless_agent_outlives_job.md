# Open: without a launcher, an agent that has no ranks can outlive its job

**How it showed.** Node 1's rank died, and the job went on. Later node 0 lost power, and the job ended. Node 1's agent stayed until it was
killed. It said so, and how. It used to end after ten times `FERRY_EXPEL`.

**Cause.** It is the price of the fix for [long_cut_ends_unlaunched_agents](long_cut_ends_unlaunched_agents.md). An agent learns of the job's end from node 0, or from
the end of its own ranks. This one has neither.

**Fix.** None that loses no data. The agent sees exactly what it would in a long cut, after which the job may need its copies. Any limit on its
wait would let a cut of that length destroy them.

**Test.** [`open.rankless_agent_outlives_job`](../../tests/open/rankless_agent_outlives_job.sh), which is expected to fail.

**Cost.** The agent keeps its memory and its port until somebody kills it.
