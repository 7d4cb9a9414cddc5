# Open: without a launcher, an agent whose ranks end during a long cut ends too

**How it showed.** Three nodes ran as under MPI. Nothing got through, and the ranks of nodes 1 and 2 ended meanwhile. Ten times `FERRY_EXPEL`
later both agents ended. When the cut was over, rank 0 got `FERRY_ERR_LOST` for fenced data. If it is node 0's agent that ends, the job does.

**Cause.** MPI ends a job's ranks when a machine loses power, and nobody else will end its agents. So `OrphanDetector` takes a node that has not
answered since its own ranks went for the cause of that. This is what is left of [a wider bug](long_cut_ends_unlaunched_agents.md).

**Fix.** None. The agent sees the same in both cases: a silence, and then the end of its ranks. To stay would keep the data, but leave an agent
and its memory on every machine of each job that ends by a loss of power. A longer `FERRY_EXPEL` moves the limit, and under a launcher there is none.

**Test.** [`open.agent_without_ranks_ends_in_cut`](../../tests/open/agent_without_ranks_ends_in_cut.sh), which is expected to fail.
