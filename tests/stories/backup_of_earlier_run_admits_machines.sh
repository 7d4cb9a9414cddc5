#!/bin/bash
# A job's etcd is restored from a backup that was made during an earlier job of its name. A new machine must join the
# job that runs.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
start_etcd disk
boot_in_turn 3..4 0 1 2
says "a job begins" || broken "the first job does not start"
{ etcdctl snapshot save snapshot && etcdctl snapshot restore snapshot --data-dir backup; } &>/dev/null ||
  broken "there is no backup"
finish 0 1 2
rm log* stop
boot_in_turn 3..4 0 1 2
says "a job begins" || broken "the second job does not start"
crash_etcd
if ((CONTROL)); then start_etcd disk; else start_etcd backup; fi
boot 3 3..4
says "rank 3 has joined" || fail "the new machine has not joined"
finish 0 1 2 3
