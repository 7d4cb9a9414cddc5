# Without a launcher, an agent whose ranks ended during a long cut ended too

**How it showed.** Three nodes ran as under MPI. Nothing got through, and the ranks of nodes 1 and 2 ended meanwhile. Ten times `FERRY_EXPEL`
later both agents ended. When the cut was over, rank 0 got `FERRY_ERR_LOST` for fenced data. If it was node 0's agent that ended, the job did.

**Cause.** MPI ends a job's ranks when a machine loses power, and may leave their agents. So `OrphanDetector` took a node that had not
answered since its own ranks went for the cause of that. This was what was left of [a wider bug](long_cut_ends_unlaunched_agents.md).

**Fix.** The end of its ranks no longer tells an agent that the job has ended. The end of `mpirun` on its machine does, and shows in that
nobody reads the agent's standard error any more. Only then does it give up a node that has been silent for ten times `FERRY_EXPEL`.
How the ranks ended would not do, since a rank may crash in a cut. Nor would what the agent holds, which is nearly always one of two copies.

**Test.** `lifetimes.unlaunched_cuts.deserted` fails without the fix, and the script that first showed the bug now passes. `.host` and `.holders`
used to demand that agents end with their ranks alone, which is this bug. They now end a stand-in for `mpirun` as well. After a real loss of
node 0, with `FERRY_EXPEL=1s`, the last agent ended within 13 s of Open MPI's job and 1 s of MPICH's.

**Cost.** After a loss of power, [agents stay until they are killed](rankless_agent_outlives_job.md) if something else started the ranks, or
if the ranks' standard error goes to a file. Speed not measured.

**Attack.** A reviewer who did not write it killed two nodes' ranks in a long cut under Open MPI and MPICH, and no agent ended. But [the reader of an
agent's output can go while the job runs](lost_reader_ends_agent_in_cut.md), which lost data and is mended. The reviewer agrees that `.host` and
`.holders` demanded this bug: until the cut ends, an agent sees the same in them as in `.deserted`. Their limits and assertions are unchanged.
