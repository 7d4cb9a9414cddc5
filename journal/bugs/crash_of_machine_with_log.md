# The crash of the machine that kept the log ended the job (K3)

**How it showed.** A job of four machines ran with `--survive`, and found no etcd on its path. Machine 0 crashed, and the others ended
with all their memory.

**Cause.** Without three members of etcd, the job started all the same, with its log in machine 0's launcher.

**Fix.** On three machines or more, such a job is refused on every machine, unless `FERRY_KEEPERS=one` asks for a single keeper. So
that a short `PATH` does not get a job refused, etcd is also sought in `/usr/local/bin` and `/usr/bin`.

What is not possible: a job of two machines cannot outlive both of them in turn. To machine 1, a crash of machine 0 and a cut
between them look alike, and the same goes for machine 0. If each went on alone after the other's crash, both would after a cut, and
give different answers. So one of them must stop, unless a third machine decides, which is what `--etcd` offers. Under MPI, the death
of node 0 ends the job in any case.

**Test.** `launcher.FolderWithEtcd.DoesWithoutItWhereDevShmIsSmallOnlyIfAsked` and `FindsItOffThePath`.

**Cost.** A job on three machines or more that has no etcd needs the setting, or no longer starts.

**Attack.** A reviewer who did not write it ran the case with `FERRY_KEEPERS=one`, where the crash still ends the job, as that setting says, and with etcd
hidden, where the job is refused. Jobs that now get etcd [no longer outlived two crashes of three](two_members_need_each_other.md), which has been mended.

**Later.** The shared folder is such a third party, and [a job without etcd now keeps its log there](two_machines_lose_their_keeper.md). So it is no longer
refused, and etcd is sought only on the `PATH` again. The tests are now `DoesWithoutItWhereDevShmIsSmall` and `OutlivesMachineZeroWithoutItOnThePath`.
