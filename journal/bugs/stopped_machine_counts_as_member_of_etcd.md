# An open port passed for a working member of etcd

**How it showed.** An independent test of the launcher stopped all processes of one machine of four. The job failed over, repaired its
memory and expelled the machine, but the log stayed in an etcd with two working members, and nothing warned. The next crash stopped the job.
A machine that lost its large packets had the same effect, and so had [one that booted again](rebooted_machine_passes_for_its_dead_member.md).

**Cause.** A member counted as long as a call to its launcher's port was accepted. The kernel does that for a stopped process too.
That was meant: "one that is paused will be back". But nothing says when, and the fence after the repair promises that another crash is outlived.

**Fix.** Each member's launcher reads through every member, 2.5 times a second (`MemberWatch`). The read needs the member's process, its door
and its path to the leader, and fills a packet both ways. A repair is vouched for only by such answers. A member that gives none counts as
silent at a failover, as gone once its machine has no node, and otherwise as silent after a minute. Silence is counted in answers of the
launcher's own member, so an election, an outage or its own pause is held against nobody. Calls to the port still find crashes and cuts, which they do sooner.

| Option | Why it lost |
| --- | --- |
| Wait for the launcher's greeting | It misses a member that hangs alone, lost large packets, and another launcher at that port. |
| Never count a member whose machine has no node | Fences would promise too much until the expulsion, and each crash of an agent would move the log. |
| Count any member as silent after 4 s without a read | The log never comes back, and members that are only slow for seconds should not move it. |
| Move also when fewer than a majority answer | A half-failed member, which hears nobody, would keep calling the log exposed against the others. |

**Test.** `stories.stopped_machine_counts_as_member_of_etcd`, `stories.member_of_etcd_loses_large_packets`.

**Cost.** A pause of one of three members that causes a failover now moves the log for good, as a cut does. If the folder cannot take it, fences give
`FERRY_ERR_UNPROTECTED` during the pause. A repair may end about a second later. Each member serves 7 to 12 more small reads a second.
In one run of three machines on a busy host, a launcher and its member together went from 5.5% to 8.4% of a core.

**What is left.** A member that hangs while its node works moves the log only after a minute. The read does not fill a jumbo frame.
[`open.hung_member_is_noticed_late`](../../tests/open/hung_member_is_noticed_late.sh) shows that a crash in that minute stops the job. [`open.status_overlooks_member_without_node`](../../tests/open/status_overlooks_member_without_node.sh) shows the opposite error
of `ferry status`: votes come with the reports of nodes, so it misses a member whose machine has none.

**Attack.** An independent test read the change, and ran its four stories once on two cores of a loaded machine. It found nothing, but set no scene of its own.

## Later: `ferry status` counted a member that hung

**How it showed.** Throughout that minute `ferry status` said that the job outlived any one machine, though the crash of another member stopped it.

**Cause.** A launcher reported a vote for as long as its member's process existed.

**Fix.** It counts its own member's silence in answers of the others, and reports no vote after about 4 s of that. Only `ferry status` reads that report, so nothing moves any sooner.

**Test.** `stories.status_counts_hung_member`.

**An attempt at the minute itself.** With 4 s in its place, `Leaving.TheLogStaysInEtcdIfTwoMembersAreOnlySlow` failed: members that were only slow sent the log to the folder for good.
Nothing tells a slow member from one that hangs, so any limit leaves a time in which a crash is a second fault. The limit stays. To shorten it at no cost, the log would have to be able to come back.

**Attack.** An independent test stopped each of three members in turn, and two of five. `ferry status` named the machines that the log needed after 4 to 6 s, and took that back within a second of their return. It called no sound member hung after pauses of 2 s, nor in a minute on one core beside six busy loops. If two of three hang at once, it still says that the job outlives any one machine.
