# One crash after a leaving ended the job with its log (K7)

**How it showed.** In three ways, each in a job that ran its own etcd.

- Of four machines, one with a member left. The log moved to one launcher, whose crash then ended the job.
- Of five members, one had died and one left. The next crash left two of four, which is no majority.
- Two of five members were slow for three calls while a third left. The log moved to one launcher for good.

**Cause.** Members were never replaced, dead ones kept their votes, and a member that was silent counted as dead.

**Fix.** `launcher/membership.h`. Every machine that has etcd and no member is a spare. When a member leaves or is dead, a spare joins
as a learner and is promoted once it has caught up. A machine that leaves waits for that if fewer than three would stay. It first removes
the dead, and as many of the silent as it takes for a majority to outlast one crash. With two that answer and one that is silent, the
log stays in etcd. Clients try one spare in each round of the members, so they find the log even if they have slept through every change.
Roll calls now run in a thread, so they hold up nothing else.

The log still moves to one launcher if fewer than three members and spares stay. Two machines
[cannot do better](crash_of_machine_with_log.md). It does not come back to etcd if machines rejoin later.

**Test.** In `launcher.Leaving`: `ASpareReplacesAMemberThatLeaves`, `ASpareReplacesAMemberThatHasCrashed`,
`TheLogStaysInEtcdWhenAllItsFirstMembersLeave`, `EtcdOutlivesACrashAfterOneMemberHasDiedAndOneHasLeft` and
`TheLogStaysInEtcdIfTwoMembersAreOnlySlow`.

**Cost.** A leaving takes as long as a new member needs to start (not measured), and waits 20 s for a spare that makes no headway.
A spare holds two ports, and takes 125 MB in `/dev/shm` once it steps in. The meeting's decision and the launchers' announcements have
a field more.

**Attack.** A reviewer who did not write it cut the power of members, and of a spare while it learnt, on seven machines; the next spare stepped in, and
two more crashes lost nothing. One or two members were also warned just as the job ended. [Crashes in turn](crashes_in_turn_cost_etcd.md) without a spare
ended the job, which has been mended. A log that has moved to one launcher still does not return to etcd.
