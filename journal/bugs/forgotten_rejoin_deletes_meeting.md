# Forgotten rejoin deletes meeting

**How it showed.** Machine 0 of a job with etcd crashes, and its command is run again without --rejoin, by mistake or by whatever restarts
it. It takes the running job's meeting for an earlier job's leftovers, and deletes it. From then on no machine can rejoin: "no job named j
is running". On any other machine the same mistake is harmless, and is answered with "If the job is running already, use --rejoin."
docs/clusters.md: "The machine is back: Run the same command with --rejoin."

**Cause.** FolderPlace::open_run (src/store/folder_place.cpp) removes every run of that name, with no proof that it has ended.

**Fix.** A run that has started is removed only when every machine has come to a new meeting of that name. Until then `--rejoin` finds it.
The same mistake with `--etcd` overwrote the key that named the run, so a run that has started now has a key of its own. Machine 0 also
gives the hint about `--rejoin`.

**Test.** `FolderWithEtcd.MachineZeroCanRejoinAfterItWasFirstStartedWithoutThatOption`, and
`EtcdMeeting.AMeetingThatFailsLeavesTheRunningJobToBeRejoined`.

**Cost.** One more key in etcd. What a killed job has left stays until another of its name has started.

**Attack.** A reviewer who did not write it read both places of meeting, for a mistaken start on another machine than 0 and for one that is killed
while it waits, and found no harm to the running job. Only the existing tests were run.
