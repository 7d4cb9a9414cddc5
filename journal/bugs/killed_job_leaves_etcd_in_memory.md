# Killed job leaves etcd in memory

**How it showed.** A batch system ends a job by sending SIGKILL to all its processes (Slurm after KillWait or `scancel -s KILL`, a control
group's OOM kill). That kills the janitor too. Each machine that ran a member of etcd then keeps 125 MB in /dev/shm, which is RAM, until it
is rebooted. No later job removes it, so it adds up, and once less than 192 MiB is free, jobs there can no longer outlive machine 0.
docs/clusters.md: "A job removes its files when it ends. One that is killed leaves a few kilobytes"; ferry.1 names only ~/.ferry-UID.

**Cause.** only Janitor::clean_up (src/launcher/janitor.cpp) removes the scratch folder, whose random name nobody else knows.

**Fix.** A launcher holds a lock on its folder (launcher/scratch.h). Every `ferry run` first removes this user's folders whose lock nobody
holds.

**Test.** `FolderWithEtcd.TheNextLauncherClearsUpAfterOneThatWasKilledWithItsJanitor`.

**Cost.** One listing of /dev/shm at the start. The memory stays taken until that user next runs ferry on the machine.

**Attack.** A reviewer who did not write it read it for a way to have a living launcher's folder removed, or another user's, or one behind a link, and
found none. Only its test was run.
