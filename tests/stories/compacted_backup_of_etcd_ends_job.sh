#!/bin/bash
# The etcd of --etcd comes back empty, and then with a backup from before the job, which has been compacted beyond the
# revision that the job has reached. That proves no end: the launchers put the log back both times, and the job finishes.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
start_etcd disk
for i in {1..80}; do etcdctl put other-data "$i" >/dev/null || broken "etcd takes no write"; done
((CONTROL)) || etcdctl compact 80 || broken "etcd was not compacted"
{ etcdctl snapshot save snapshot && etcdctl snapshot restore snapshot --data-dir backup; } &>/dev/null || broken "no backup"
start_job 3 0 --survive
for disk in empty backup; do
  kill_etcd
  start_etcd "$disk"
  appends || fail "the log is not put back: $disk"
done
ends_well 0 1 2 || fail "the job has not finished"
