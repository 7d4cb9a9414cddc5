# Knowing that something has ended

An attack from outside found three places where ferry guessed that something had ended, or never found out.

## A node's ranks

A mirror may skip a dead primary's lease only if no rank can still read the old copy. The launcher took an empty process
group as the proof. `timeout 60 ./program` makes a group of its own, and such a rank read stale bytes for 1.7 s.

| Proof | Why not |
|---|---|
| The process group is empty | Wrappers and daemons leave it |
| A control group or a PID namespace is empty | Many clusters give users neither |
| The agent reports each rank's pid | It may die between welcoming a rank and reporting it; forks are missed |
| A pipe that every rank holds | A daemon that closes its descriptors drops the pipe, and keeps the mapping |
| **A lock on the memory file itself** | Chosen: a descriptor and a mapping both keep it, so it is held exactly while the memory can be read |

The library needed no change (`memory/node/liveness_lock.h`). From killing a plain node to the end of a fence on its memory took
5.1 ms (3.0 to 5.7), and 4.1 ms (2.7 to 8.8) before: medians of 15 alternating runs, three nodes on four cores of a busy
machine. The launcher now closes the file last, so it does that on a thread of its own.

The launcher no longer waits for a group to empty. That wait had no end if the group held a zombie whose parent had left it.

## A job without a launcher

When a rank crashes, `mpirun` kills the others' process groups, with their agents. The crashed rank's agent was left to
wait out `FERRY_EXPEL`, which is six minutes under libarmci.

A short timer was the obvious cure, and one was there already: an agent without ranks left once the store had been
silent for two leases. It was a bug. Pausing node 0 for that long lost memory that ranks elsewhere were still using.

So an agent without ranks now needs evidence (`agent/orphan_detector.h`). It dials, and only a reset counts: the kernel of a paused
process accepts, and a cut is silent. A firewall's `reject` gives the same `ECONNREFUSED` as a reset, so the probe looks
for the ICMP report too. A firewall that forges resets cannot be told apart. Only node 0 probes every node, and the others
probe the store, which keeps the probes linear in the nodes.

With six ranks on three nodes, the last agent ended 1.1 s after Open MPI had ended a crashed job, and 1.3 s after `mpirun`
got SIGKILL. Under MPICH both took 0.2 s. These are single runs.

Nobody misses a process that has never been seen. So an agent now answers the rank that started it only once it has
joined, and ranks greet their agent before the bootstrap's last exchange. A death before then fails the bootstrap, and
one after it is noticed like any other.

One orphan also spun a core. The conductor marks a rank as exited and then counts it; a lane that cleared the rank in
between never noted the new count, and took it for work for ever.

## A group

Agents kept the state of every group that had ever met, in case a member was still asking for the last outcome.
Agreeing that nobody is would take another round, with the same problem. But a rank is in one collective at a time, so
each round of the whole job proves it for free, and groups are forgotten there. For 1,792 groups the agent grew by
720 KiB before, and the test now allows 300. What stays is one number for each group that has reported a failure, and
everything since the job's last collective.

The same fact ends a wait. A member that has entered the whole job's next round can never join its group first, so its
node refuses for it. Groups that wait for each other were left to [a later review](reviews.md).
