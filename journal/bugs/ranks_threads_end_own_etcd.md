# Ranks that used up `ulimit -u` killed the job's etcd

**Found by** an independent test of the limits that a batch system sets.

**How it showed.** On each of five machines a rank's pool of threads grew until one was refused, and the rank carried on. Four of the five members of etcd died in the first seconds, and the job ended with all its memory.

**Cause.** Go's runtime adds threads as it needs them, and aborts if one is refused. All machines meet the limit alike. [An earlier fix](lack_of_threads_ends_launchers.md) taught only the launcher to do without.

**Fix.** The kernel compares the user's count with the limit of the process that asks. So in a job with its own etcd, ranks get a soft limit of 64 less than the launcher's.
A member begins with 9 threads. A machine that allows fewer than 128 runs no member, as under the other limits.

Jobs without that etcd keep the whole limit for their ranks. To start a dead member again lost: it would be refused its threads again, and they die together.

**Test.** `stories.ranks_threads_end_own_etcd`. Whether a member dies is chance, so it counts the threads that are left: none before the fix.

**Cost.** Those ranks can have 64 threads fewer. A control group's `pids.max` has one limit for all, so that case stays open, as does that of a rank which raises its own limit.

**Attack.** An independent test reran the first script on five machines: four members died before the fix, and none after. It also held with a limit of 128, and with 16 ranks a machine whose pools fill up before `ferry_init`. Ranks that start after the pools are full take from the 64 threads. With 64 such ranks a machine the job did not start, as it did not with 16 before the fix.
