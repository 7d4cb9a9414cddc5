# Open: ulimit v stops etcd

**How it showed.** Under a `ulimit -v` of 8 or 11 GiB (16 is enough), a job with --survive on three machines or more cannot start if etcd is
installed. Every member dies at once, since etcd maps 10 GiB for its database. The launchers wait for --start-timeout and exit with 1.
Without etcd on the PATH it runs. docs/clusters.md: "Batch systems often set `ulimit -v` or `ulimit -f` ... None of them needs a change of
settings."

**Cause.** can_run_member (src/launcher/own_store.cpp) looks only at /dev/shm, and settings_of (etcd_member.cpp) leaves etcd's quota at its
default.

**Fix.** None yet. The script says what is known.

**Test.** [`open.ulimit_v_stops_etcd`](../../tests/open/ulimit_v_stops_etcd.sh), which is expected to fail.
