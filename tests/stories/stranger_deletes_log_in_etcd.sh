#!/bin/bash
# A stranger who knows no secret deletes the job's keys and compacts etcd, while no launcher can reach it. The launchers
# put the log back, and the job finishes.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
start_etcd disk
start_job 2 0
nft 'table ip cut { chain out { type filter hook output priority 0; oifname hub drop; }; }' || broken "no firewall"
((CONTROL)) || etcdctl del --prefix /ferry/ || broken "nothing was deleted"
etcdctl compact "$(etcdctl put other key -w fields | sed -n 's/"Revision" : //p')" || broken "etcd was not compacted"
sleep 5
nft delete table ip cut
appends && ends_well 0 1 || fail "a stranger has ended the job"
