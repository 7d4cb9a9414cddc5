# Without a launcher, a long cut from node 0 ended the other agents

**How it showed.** Three nodes ran as under MPI, and nothing got through for over ten times `FERRY_EXPEL`. Nothing crashed. Agents 1 and
2 ended, and node 0 got `FERRY_ERR_LOST`. A cut in the job's first moments did the same after twice `FERRY_EXPEL`; that was only read.

**Cause.** `OrphanDetector` took so long a silence of node 0 for a loss of power, and the lack of a tether for an exit.

**Fix.** An agent that has ranks leaves only if node 0's kernel has closed the tether, or refuses a call where there is none. An agent
whose ranks have gone must still end with its job, and MPI ends the ranks when a machine loses power. So it gives a silent node up after
ten times `FERRY_EXPEL`, but only one that has not answered since those ranks went. Node 0 now does the same. Without that it would
stay for ever for two holders that had lost power, since [nobody expels those](long_cut_of_last_holders.md).

That still lost data if all of a node's ranks ended during a long cut. [It was mended later](agent_without_ranks_ends_in_cut.md).

**Test.** `lifetimes.unlaunched_cuts.cut` fails without the fix, on the loss. `.host` and `.holders` show that agents say what to do
after a real loss of power, and end once their ranks have.

**Cost.** Availability. If node 0 loses power and MPI does not end the job, collectives wait until somebody does. An agent whose
ranks had gone earlier then stays until it is killed, and says so. Speed not measured.

**Attack.** A reviewer who did not write it ended three nodes' jobs in seven ways. The agents ended when all ranks were killed: with no cut, in a cut
that lasted, in one that healed, and with a loss of power on node 0 or on node 2. They also ended when node 0's agent died in a cut that healed. In
the seventh, [an agent whose rank had gone earlier stayed](rankless_agent_outlives_job.md), as the cost above says.

Another reviewer paused node 0's agent for 14 times `FERRY_EXPEL`, while the other nodes' ranks ended. It also cut
the network for as long, after those ranks had ended. Nothing was lost. What is left showed, also behind a firewall that resets new connections.
