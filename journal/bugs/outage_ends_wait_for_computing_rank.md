# An outage of the log ended a healthy barrier

**Found by** an independent test of [the one deadline](../one-deadline.md), which had brought it.

**How it showed.** The log was away for over `FERRY_GIVE_UP`, while one rank computed and another waited in a barrier. The waiter left the job.

**Cause.** A waiter could not tell a rank that computes from one whose death cannot be reported, so it counted every outage.

**Fix.** A round's queries say whether the round needs the log: a member has exited unreported, a neighbour in the tree is out of reach, or a failure or an
admission is unsettled. A node on which nobody has entered answers a waiter's query if it has such a member. While no node says so, the agent tells its waiters, and
they count no time. If the agent stops, its word lapses after a lease.

**What lost.** To let each neighbour's word expire, as `is_awaited` does. A few lost queries would then begin the five minutes anew.

**Test.** `stories.outage_ends_wait_for_computing_rank`. `stories.outage_ends_wait_for_dead_rank` guards the waits that must still end.

**Cost.** A query has 8 more bytes, so the protocol has a new version. A death behind a node whose ranks all compute counts only from when one of those enters.

**Attack, by an independent test.** Eight nodes with a stopped launcher. A rank that computes is waited for. A killed rank, first or last, ends all waits in 5 s (FERRY_GIVE_UP=4s). A stopped rank ends them in 10 s, where it took 4, since it is killed first.
