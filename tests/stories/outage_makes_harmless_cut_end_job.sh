#!/bin/bash
# Two machines of twelve cannot reach each other, which harms nothing, since they have no dealings. Then etcd is down
# for over half of FERRY_EXPEL. Nobody may be expelled once it is back. CONTROL=1 has no outage.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh" || exit 2
in_own_namespaces "$@"
machines 12
start_etcd disk
FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=6s start_job 12 5
sleep 3
ip -n m5 route add blackhole 192.0.2.12 && ip -n m11 route add blackhole 192.0.2.6 || broken "there is no cut"
((CONTROL)) || kill_etcd
sleep 8
order 5 put 2
says 3 5 'the fence gave FERRY_OK'
has_waited=$?
((CONTROL)) || start_etcd disk
! says 16 0 'expelled|exits with' || fail "the job has lost a node (the fence waited: $has_waited)"
((has_waited == 0)) || echo "a fence has waited for the log"
