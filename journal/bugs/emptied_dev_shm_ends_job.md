# Emptying /dev/shm ended the job

**How it showed.** Three machines ran the job's etcd, and its files in `/dev/shm` were removed. systemd does that to a user who logs out, unless
`RemoveIPC` is off. Within 30 s the members had ended, and every launcher then gave up, though no machine had failed.

**Cause.** etcd looks through its folders every 30 s, and exits if they have gone. Launchers also read their certificate from there for
each new connection.

**Fix.** A launcher keeps its certificate and key open. If it runs a member or is a spare, and finds the key removed, it moves the log to the
shared folder while the members still work.

That takes a few tenths of a second. If most members look within that time, or the folder takes no log, this is still the case of
[two members that die together](two_members_die_together.md).

**Test.** `launcher.Leaving.TheLogLeavesMembersWhoseFilesHaveBeenRemoved`.

**Cost.** Two descriptors. One emptied machine moves the log for good, even where a spare could have stepped in.

**Attack.** A reviewer who did not write it emptied all of three, four and six machines, and one spare alone. That was done at the start and after two idle minutes, and
before a crash of the new keeper. Those jobs finished. But [a crash at the same moment ended the job](removed_socket_cuts_member_off.md), which has been mended.
