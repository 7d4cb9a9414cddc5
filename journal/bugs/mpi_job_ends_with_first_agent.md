# Open: under MPI, the job ends with its first agent

**Found by** an independent review of the promises.

**How it shows.** Node 0's agent is killed, and no rank. The other agents say why the job ends, and their ranks get `FERRY_ERR_EXPELLED`, though all mirrored memory has a copy. The death of another agent is survived.
If node 0 is only silent, the others keep their memory, and collectives give up after `FERRY_GIVE_UP`.

**Cause.** The event log is in that agent's memory alone. Without a launcher there is no folder and no etcd.

**What no fix can do.**

- If the machine goes, so does its rank, and MPI ends all other ranks. No place for the log changes that.
- Of two nodes, the second cannot take over from a first that is silent. Suppose that it did, after some time. The first outlives the second's silence too. In a cut of that length each sees just what it would
  see after the other's death, so both go on, and a get on one misses a write on the other.

**What a fix could do.** If the agent is known to have exited, by its closed tether, there is no such doubt. The next node could then take the log over. It must first have the longest log of *all* live agents, since
node 0 shows each its events at its own pace, and one that lags could undo a failover on which two others have acted. So this case is open, and not impossible.

**Not built.** It takes a copy of the log and a server in a second agent, a way to hand events back to that server, a second address in the start under MPI, and new rules for which agent stays at the end.

**Test.** `open.mpi_job_ends_with_first_agent`, which is expected to fail.

**Attack, by an independent test.** The argument holds for two nodes and silence, and for a lost machine if MPI ends the job. It does not cover a killed agent or three nodes, and nothing was attempted, so step 6 does not allow giving up.
