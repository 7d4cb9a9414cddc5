# Open: two of three members die together

**How it showed.** Of three machines that run the job's etcd, two lose power within a few seconds. The third may have a whole copy of everything
by then, but it has no log.

**Cause.** The log [leaves etcd](last_machine_gives_itself_up.md) once a member has been silent for 4 s, and that move needs a majority.

**Fix.** None. The third machine sees just what it would see if it were cut off while the other two went on, and then its log and its data would be
old. The folder could tell it only if every event were written there first, and then a folder that hangs would stop every job's failovers.
A shorter wait would narrow the gap, but would move the log for good at every hiccup. A job without etcd outlives this.

**Test.** [`open.two_members_die_together`](../../tests/open/two_members_die_together.sh), which is expected to fail.
