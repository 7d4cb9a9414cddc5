# A machine that rejoined an etcd with an old disk ended the job

**How it showed.** A tester of the operator's tools found it. A machine with `--rejoin` waited for the etcd of `--etcd`, which then came back
with an old disk. The healthy machines found that the log had gone on without what they knew, and ended the job.

**Cause.** A client that has been away, or has seen a loss, waits for the others to put the log back (store/etcd_log.cpp). A new client counted
as neither, and appended at once.

**Fix.** A client that comes late to a run waits 3 s from its first sight of the log. It goes on waiting while a long log is put back,
batch by batch. As before, machines that are paused or cut off just then cannot put anything back.

**Test.** `Machines.OneThatRejoinsLetsTheOthersPutBackWhatEtcdHasLost`.

**Cost.** With `--etcd`, a `--rejoin` takes 3 s longer.

**Attack.** A tester who did not write it reran the script, then with an empty disk, and with two further members that stayed silent, after
outages of 1 to 38 s. The job went on each time. The test fails without the fix, and holds on two cores.
