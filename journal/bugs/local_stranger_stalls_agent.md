# Local stranger stalls agent

**How it showed.** Without a launcher, as under MPI, another user of the machine calls the agent's abstract socket in a loop, from the
moment that its name appears in /proc/net/unix. Each call is refused, but the agent's main thread does nothing else for as long as calls
keep coming. It answers no ping, so its node is expelled and the job is lost. It takes three processes and no secret. docs/clusters.md:
"Agents accept only those who prove that they know the secret"; a stranger must not be able to expel a node.

**Cause.** RankListener::close_doors (src/agent/rank_listener.cpp) runs `while (listener_ && admit())` until the queue is empty, while it
can still fill.

**Fix.** The loop takes one queue's worth of calls at most. Those of the ranks were in the queue before it began, so none is missed. Also,
`secure_limits` now counts the descriptors that strangers may hold at a process's ports, which are at most three in eight.

**Test.** `RankListener.ClosesItsDoorsThoughStrangersKeepCalling`, and `Run.LeavesRoomForTheDescriptorsOfStrangers`.

**Cost.** `ferry run` asks for up to 60% more by `ulimit -Hn`, so a job that only just fitted is now refused, with the number that it needs.

**Attack.** A reviewer who did not write it read the other loops that accept calls, at etcd's ports and the launcher's, and found each to take one
call at a time. No variant was run.
