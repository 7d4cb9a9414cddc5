# Machines that crashed in turn ended the job with its log

**How it showed.** In two ways, each with two copies of all memory at every crash.

- Of three machines, one crashed and came back with `--rejoin`. Then another crashed, and the job ended.
- Of five machines, three crashed, with long pauses between. The third crash ended the job.

**Cause.** A machine that rejoined ran no member of etcd. And only a spare, or a machine that left, removed the votes of the dead.

**Fix.** A machine that rejoins is a spare, on the ports that it had. It first removes its old member, so the new one has a new id, joins as a
learner, and votes only once it has caught up. Where there is no spare, the first member that stays removes the dead, down to three.

**What remains.** A machine that comes back with another address is no spare. A log that has moved to one launcher does not return to etcd.

**Test.** `launcher.Leaving.EtcdOutlivesTheCrashOfEachMachineInTurnIfTheyRejoin` and `EtcdOutlivesThreeCrashesInTurnOnFiveMachines`.
`FolderWithEtcd.JobOutlivesMachineZeroWhoseMemberNeverReturns` demanded that nothing answer at the old port. It now demands a new id there.

**Cost.** A machine that has rejoined takes 125 MB in `/dev/shm`, and as a keeper it stays until the job is over.

**Attack.** A reviewer who did not write it read the change and ran its tests. The test that it changed is as strict: its name promises that the old
member never returns, which a new id shows, and a caller without the key is still turned away.
