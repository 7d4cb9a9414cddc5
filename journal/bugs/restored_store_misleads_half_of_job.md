# A restored store misled half of a job after a short pause

**Found by** reading what [the rule for long absences](restore_misleads_most_machines.md) left.

**How it showed.** Two machines of four are paused for a few seconds, and the others fence a write to the memory of one. Those lose power, the store is restored, and the sleepers wake. After one or two `FERRY_EXPEL` they go on, and read the old value.
Earlier tries had paused both at once, which begins no failover. One must be failed over before the other is paused, and the backup must lie between.

**Cause.** After less than half of `FERRY_EXPEL`, the answers of half of the machines sufficed (`Canvass::has_enough_answers`).

**No rule can be right and go on.** Take a second story, in which the other two lose power just as the pause begins, and etcd restarts with its own disk. That disk is the backup of the first story.
The sleepers have the same memory in both, have been away as long, and get the same answers. So they either read the old value in the first, or wait for an operator in the second.

**The first attempt.** The rule for long absences applied after one lease: the silent must be one machine or one zone, unless a launcher answers that has had the store within a lease. That is two lines.
It failed twice over. The script still read the old value in one run of two, for a reason that was not traced.
And a job that nobody had restored stopped: two of five machines lost power 4 s apart, etcd was then down for 2 s, and the rest waited for `ferry drain --gone`. Without the change they go on.

**Fix.** The same rule, with its cost accepted: after one lease of absence the silent must be one machine or one zone, unless a launcher answers that has had the store within a lease.
Both limits are now a lease, the asker's and that of the one who answers. With the second left at half of `FERRY_EXPEL`, the two sleepers would vouch for each other.
Half of the machines are still enough otherwise, so a job of two goes on as before.

| Option that lost | Why |
|---|---|
| Wait for the operator after any absence in which somebody is silent | The crash of a machine that has etcd's leader, or of one zone, would need an operator |
| Demand more than half after a lease | So would a short pause of one of two machines while the other is down |

**The failure of the first attempt came back,** in 3 runs of 7. Our first guesses were an answer that had lain in a socket, and an absence of just under a lease. Printing each absence showed that a launcher which had slept for seconds reported 250 ms, and another none at all.
A restart of etcd was noticed only by a broken connection, or after 5 s. But a sleeper's first read can go over a new connection without any error, while its idle watch notices nothing.
So now a lease without an answer, which ends on a new connection, is an absence too (`EtcdLog::is_long_away`). The script then passed 12 runs of 12, all at once on four cores.
To count every lease without an answer lost, since an etcd that is merely that slow would never be trusted. For the same reason a watch no longer takes the connection that the requests use.

**Cost.** If two machines that share no zone are dead and not yet expelled, and all the others then lack the store for a lease, they wait for `ferry drain --gone`. That took half of `FERRY_EXPEL` before. It takes three faults.

**What remains.** The silent may be one zone, or one machine that went on alone, and an etcd's members may be [restored with their memory or outvoted](etcd_proves_too_much.md). Those have no script of their own.

**Tests.** [`stories.restored_store_misleads_half_of_job`](../../tests/stories/restored_store_misleads_half_of_job.sh), and `AStoreThatForgets.IsNotBelievedAfterAShortPauseWhileTwoMachinesAreSilent` in the simulator.
That one failed at first with the fix in place, because the simulated launchers have a shorter lease than their log states, and it paused them only for theirs.

**Attack on the cost,** by somebody who wrote none of it. Does an ordinary fault now need an operator? Fourteen jobs of five machines said no, with the log in their own etcd, in a folder, or in `--etcd`.
Two machines lost power, together or 4 or 10 s apart, the folder's keeper or etcd's leader among them. Or one lost power after a pause of 2 s of all machines, or during the pause of another.
The stated cost [did show](../../tests/open/short_pause_after_two_crashes_needs_operator.sh), with the log in a folder: two crashes and then a pause of 2 s need `ferry drain --gone`, where a449618c goes on. A job with its own etcd went on by itself.
