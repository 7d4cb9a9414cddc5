# Ulimit v stops etcd

**How it showed.** Under a `ulimit -v` of 8 or 11 GiB (16 is enough), a job with --survive on three machines or more cannot start if etcd is
installed. Every member dies at once, since etcd maps 10 GiB for its database. The launchers wait for --start-timeout and exit with 1.
Without etcd on the PATH it runs. docs/clusters.md: "Batch systems often set `ulimit -v` or `ulimit -f` ... None of them needs a change of
settings."

**Cause.** can_run_member (src/launcher/own_store.cpp) looks only at /dev/shm, and settings_of (etcd_member.cpp) leaves etcd's quota at its
default.

**Fix.** The member's quota is an eighth of `ulimit -v`, and just under 2 GiB at most, and etcd maps only about that much. A machine that
allows less than 1.5 GiB by `ulimit -v`, 256 MiB by `ulimit -d` or 80 MiB by `ulimit -f` counts as one without etcd, so no member is started
only to die.

**Test.** `OwnEtcd.RunsUnderALimitOnAddresses` and `OwnEtcd.IsNotStartedUnderALimitThatWouldEndIt`.

**Cost.** Under such a limit the log has less room, but 192 MiB at least.

**Attack.** A reviewer who did not write it read it, and found nothing. No variant was run.
