# Ranks that used up `ulimit -u` killed the job's etcd

**Found by** an independent test of the limits that a batch system sets.

**How it showed.** On each of five machines a rank's pool of threads grew until one was refused, and the rank carried on. Four of the five members of etcd died in the first seconds, and the job ended with all its memory.

**Cause.** Go's runtime adds threads as it needs them, and aborts if one is refused. All machines meet the limit alike. [An earlier fix](lack_of_threads_ends_launchers.md) taught only the launcher to do without.

**Fix.** The kernel compares the user's count with the limit of the process that asks. So in a job with its own etcd, ranks get a soft limit of 64 less than the launcher's.
A member begins with 9 threads. A machine that allows fewer than 128 runs no member, as under the other limits.

Jobs without that etcd keep the whole limit for their ranks. To start a dead member again lost: it would be refused its threads again, and they die together.

**Test.** `stories.ranks_threads_end_own_etcd`. Whether a member dies is chance, so it counts the threads that are left: none before the fix.

**Cost.** Those ranks can have 64 threads fewer. A control group's `pids.max` has one limit for all, so that case needs the second fix below, as does that of a rank which raises its own limit.

**Attack.** An independent test reran the first script on five machines: four members died before the fix, and none after. It also held with a limit of 128, and with 16 ranks a machine whose pools fill up before `ferry_init`. Ranks that start after the pools are full take from the 64 threads. With 64 such ranks a machine the job did not start, as it did not with 16 before the fix.

## Members are started again

**Fix.** While the job's etcd is silent, a launcher whose member has died starts it again on its own data, once a second until that works. Such a member no longer counts as gone for good, so the others wait for it.
Its data is in `/dev/shm`, and the death of a process loses none of it. So this is an ordinary restart to etcd.

A member that had forgotten a vote or an entry could elect a leader that lacks an event. So the launcher holds the newest file of the member's write-ahead log open, and starts it only if that very file is still in place, unchanged since the death.
The restart names no peers either, so etcd cannot begin afresh if the file goes at the last moment. A member that has ended with a fatal error or a panic of its own also stays down.

| Option that lost | Why |
|---|---|
| Start it again as a learner with a new id | That needs a majority, which is just what has gone |
| Start it again at once, and keep its seat meanwhile | If it gets no threads, the others take it for hung, and notice that [only after a minute](../../tests/open/hung_member_is_noticed_late.sh). As it is, one death is handled as before |
| Drop the 64 threads that are kept from the ranks | A pool that keeps growing takes the dead member's threads too. With the lower limit the member does not die at all |
| Give up after so many tries | The memory is whole, and the ranks may give threads back at any time |

**Tests.** `stories.members_of_etcd_start_again` has ranks that raise their `ulimit -u` and take every thread that is freed, since a test cannot count on a control group of its own.
`stories.member_with_old_disk_stays_down` kills five members, of which one has an old disk and one an empty one. `launcher.FolderWithEtcd.JobEndsWithMostOfItsMembers` had demanded the end of the job, and now removes their disks first.

**What remains.** Ranks that take every freed thread and never give one back keep etcd down until they exit. Old bytes that are written into the very file of a running member's log go unnoticed.

**Attack on the restart,** by somebody who wrote none of it. Three machines each got a real `pids.max`, at what they used or 7 less, and all members were killed. At 7 less, over 500 threads were refused on each in 25 s.
Once the limit was lifted, the job took a put and outlived a loss of power. So it did after twelve kills of two or three members, up to 4 s apart, and when two were killed and machine 0 lost power later.
If `etcd` is a script without `exec`, and the scripts alone are killed, the old members live on. The new ones then never answer, probably since they wait for the old ones' locks. No answer was wrong, but [the next failover never comes](../../tests/open/wrapped_member_of_etcd_stays_down.sh).
