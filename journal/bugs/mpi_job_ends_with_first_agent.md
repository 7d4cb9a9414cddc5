# Under MPI, the job ended with its first agent

**Found by** an independent review of the promises. [The third attempt](#the-fix-a-standby-that-only-a-signed-word-keeps) mended it; what comes before that is as it stood then.

**How it shows.** Node 0's agent is killed, and no rank. The other agents say why the job ends, and their ranks get `FERRY_ERR_EXPELLED`, though all mirrored memory has a copy. The death of another agent is survived.
If node 0 is only silent, the others keep their memory, and collectives give up after `FERRY_GIVE_UP`.

**Cause.** The event log is in that agent's memory alone. Without a launcher there is no folder and no etcd.

**What no fix can do.**

- If the machine goes, so does its rank, and MPI ends all other ranks. No place for the log changes that.
- Of two nodes, the second cannot take over from a first that is silent. Suppose that it did, after some time. The first outlives the second's silence too. In a cut of that length each sees just what it would
  see after the other's death, so both go on, and a get on one misses a write on the other.

**What a fix could do.** If the agent is known to have exited, by its closed tether, there is no such doubt. The next node could then take the log over. It must first have the longest log of *all* live agents, since
node 0 shows each its events at its own pace, and one that lags could undo a failover on which two others have acted. So this case is open, and not impossible.

**Not built.** That takes a copy of the log and a server in a second agent, a way to hand events back to that server, a second address in the start under MPI, and new rules for which agent stays at the end.

**Attack, by an independent test.** The argument holds for two nodes and silence, and for a lost machine if MPI ends the job. It does not cover a killed agent or three nodes, and nothing was attempted, so step 6 does not allow giving up.

**A second reader,** who wrote none of this, agrees with both bounds. But a killed agent needs neither a second agent nor the longest log of all, as an attempt shows.

## An attempt: a standby on the first machine

MPI ends the job if the machine goes, so the log need only outlive a process. Node 0's agent started a second process, and shared with it the log's listening socket and a file in memory. It wrote each event there before it showed it to anybody.
The standby slept until its socket to the agent was closed without a farewell. Then it read the file, and served the log at the same address, where the other agents dial again by themselves.
So there was one log throughout, and nothing changed on the wire. The standby left once the job was over, or every node with ranks had refused its probe. That took 125 lines.

**What worked.** The script passed, in its one run. So did 32 of the 33 tests of jobs without a launcher. The other, `WithoutALauncher.TheOtherNodesEndOnceTheStoreIsGone`, demands today's end: its barrier gave `FERRY_ERR_RANKS_FAILED`, as it should with a fix.

**Where it broke: the standby's own end.** The runs of `lifetimes.unlaunched_cuts` left three standbys behind, which their checks do not look for. In each, the agents had been killed during a cut. The standby took that for a crash, and
probed the silent nodes without end. It holds the job's standard error, for which MPICH's `mpirun` waits. And `kill -9` of the first agent, which that agent advises when it stays for a silent node, would no longer clear the machine.

Two more faults were seen by reading, and not tried:

- The tethers end at the agent, so the standby has only probes. A firewall that forges resets would make it leave a live job.
- The others take a closed tether and a silent store for the end. After a takeover, a pause of the standby for twice `FERRY_EXPEL` would end the job.

**It was not kept,** since a process that outlives its job is a new bug, and reaches `libarmci` too, which gains nothing.

## A second attempt: two rules for the standby's end

**With the host's rules.** The agent passed the standby a copy of each tether and the id of `mpirun`, and after a takeover the standby ran `OrphanDetector` as a host without ranks. The script passed twice, and once more with a cut of
node 0 for 5 s after the takeover. All nine stories of `lifetimes.unlaunched_cuts` passed once, and no standby was left after a story had ended its `mpirun`.

**Where it broke.** Three nodes ran without `mpirun`. The network was cut, and every rank and agent was killed. The standby was still there after 45 s, in three runs of three, where today nothing is left. The rules demand that:
the standby sees just what it would in a long cut, and only the end of `mpirun` lets it give up. So they turn the case of [the host without ranks](../../tests/open/rankless_host_outlives_job.sh) into one that `kill -9` of the agent no longer cures.

**With a limit.** The standby had no tethers, and left once no node with ranks had accepted a probe for 3 s. In that scene it left after 3 s. The script passed in three runs of three. Of 48 tests under MPICH or without a launcher, run once,
only `WithoutALauncher.TheOtherNodesEndOnceTheStoreIsGone` failed, as before.

**Where it broke.** With the cut of 5 s after the takeover, and `FERRY_EXPEL=8s`, the standby left a live job, which then ended. And by reading, not tried: a probe does not show whose port it has reached, so the next job with the same
`FERRY_PORT` could keep the standby alive.

**Neither was kept.** A standby cannot tell a cut from the job's end, so it either outlives the job by more than the 5 s that are promised, or gives up a job in a cut that should cost nothing. The second is no worse than today for that job. But
it mends the bug only until the next cut, and puts another process into every job without a launcher; it was not run under the sanitizers or Open MPI. Whoever takes it further should let only a signed message from a node with ranks keep the standby.

## The fix: a standby that only a signed word keeps

`agent/standby.h` is the first attempt's process, and `core/liveness/vigil.h` its rule. It takes from both of the second attempt's rules.

| Fault of an attempt | What the standby does now |
|---|---|
| It outlives its job in a cut | It leaves after `FERRY_EXPEL` and a second without a word. Time for which it was itself stopped does not count. |
| It leaves in a cut of 5 s | The same limit. A cut that lasts longer costs any other node its place too. |
| Another job's port keeps it | A word is the agents' own handshake, signed by the incarnation that the log names, of a node that has ranks. |
| Forged resets make it leave | The agent passes it each tether. A reset counts only without one, as for the agent. Then it leaves within about a second. |
| Its pause ends the job | It holds the tethers open, so the others wait as they would for a paused agent. |
| It holds up `mpirun` | Its standard error is `/dev/null`. An agent that ends with its job kills and reaps it. |
| It reaches `libarmci` | That asks for none, and a job of one node gets none. |

**Options that lost.**

- The agents' calls of `confirm` are signed too, and would have cost nothing. But the server does not say whose they are, so an agent without ranks would keep the standby, which keeps that agent.
- To start the program again through `/proc/self/exe` needs the configuration passed on, and fails under an explicit loader. A fork needs only that no thread runs yet, so the thread for standard error now starts after it.
- A farewell on the socket would leave a stopped standby behind.
- To send the events over that socket would let a stopped standby hold up the log. With the file it does nothing until the takeover.

**What is left.** Each takes two faults, and ends the job aloud, as one did before: the death of both processes, for the standby is not replaced; and, after a takeover, a silence of all nodes with ranks for longer than `FERRY_EXPEL`.
If the first agent is killed and all other machines lose power, the standby stays for `FERRY_EXPEL`, as an agent stays for any silent node. The standby has no way to say why it left.

**Tests.** The stories `mpi_job_outlives_first_agent` (MPICH), `open_mpi_job_outlives_first_agent` and `standby_outlasts_only_a_short_cut`; `lifetimes.Vigil*`; and `lifetimes.Standby.HasEveryEventThatTheAgentHasShown`, which kills the agent amid a flood of events.
`WithoutALauncher.TheOtherNodesEndOnceTheStoreIsGone` now kills both processes, and so does the loss of power in `lifetimes.unlaunched_cuts`.

## A standby that could not call left those who used it

**Attack,** by somebody who wrote none of it. One fault still ended a job. The first machine dropped all that came in, except at the log's port. Its node was expelled, the agent left, and the standby took over.
The other nodes went on using the log, but the answers to the standby's own calls were dropped. So it left after `FERRY_EXPEL`, and the job ended with all its memory.

**Fix.** The option that had lost above now stands beside the calls. An agent's questions to the log name its node, and one from a node with ranks is a word. Those come four times in a lease anyway.
The calls stay, for the opposite fault: nodes that answer but cannot reach the log wait for it, and lose nothing. To ask through the log, as agents do of a silent node, lost: it adds events for as long as the fault lasts, and only a live node may ask.
[`stories.standby_stays_for_those_who_ask`](../../tests/stories/standby_stays_for_those_who_ask.sh) fails without the fix.

**Still open.** After a takeover, [a pause of all other nodes](../../tests/open/standby_leaves_paused_job.sh) for longer than `FERRY_EXPEL` ends the job.

**What found nothing.** Under MPICH: a write of the copy that fails (`RLIMIT_FSIZE`) and then another agent's crash; a kill of the first agent 0.9 and 1.1 s into another's pause; a long cut of the first machine; a pause of the whole job after a takeover;
and node 0's expulsion while it lived, with the fault then healed. Under both MPIs: a long pause of the first agent; a kill of it 0 to 150 ms after the standby's start; and the standby's death after a takeover, which ends the job aloud.
Twenty jobs were ended by killing all ranks or one, or by `SIGINT`, `SIGTERM` or `SIGKILL` to `mpirun`, before and after a takeover. None left a process for more than 2 s.
