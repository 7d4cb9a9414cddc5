# Not promised: etcd comes back old to nobody

**How it showed.** A machine is paused and expelled, and the other goes on, and then ends. Then the etcd of `--etcd` is restored from a
backup. The paused machine wakes, finds itself a member, takes the other for crashed, and reads a value that was overwritten.

**Fix.** None is possible without giving up another promise. Take a second story: the other machine crashes as the pause begins, and etcd is
stopped and started again with its own disk. That disk is then byte for byte the backup of the first story. The paused machine has the same memory
in both, has been away as long, and gets the same answers from etcd and none from the other machine. With `--etcd` they share nothing else. In the
second story there has been one crash, so it must go on with its copy. So it does in the first.

It could refuse to go on whenever etcd has restarted during its absence. That would lose fenced data in the second story, which is the likelier.

A second reviewer looked for a difference between the two stories, and found none. etcd's term, revision and leases are all on that disk, and the other
machine's ports refuse in both. Whatever that machine could have left behind, it could leave only in etcd.

[Asking the other launchers](../recall.md) changes nothing here. The other machine refuses the question in both stories. The paused machine sees no loss, since the
backup has all that it knows, so no majority is demanded of it. To demand one after every absence would stop the survivor of any crash of one of two machines.

**Test.** A script asserted both what happens then, and that the machine
learns of its expulsion if etcd keeps its disk.

**Later** it was [mended, at a cost in availability](restored_etcd_revives_expelled_machine.md).
