#!/bin/bash
# Every answer of --etcd comes after 2 s, and a machine crashes. Its memory must be taken over. With CONTROL=1 answers come at once.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
start_etcd disk
slow_proxy 2479 2379
store[1]=http://192.0.2.254:2479
await 30 "ETCDCTL_ENDPOINTS=${store[1]} etcdctl get key &>/dev/null" || broken "there is no proxy"
start_job 3 2 --survive
((CONTROL)) || delay 2
sleep 5
signal_machine KILL 2
order 0 get
says 60 0 'the get gave FERRY_OK and 1' || fail "there is no failover"
