#!/bin/bash
# --etcd accepts an etcd that wants no password, without being told that this is meant. A stranger who knows no secret
# then sets one, and the job can no longer fail over. With CONTROL=1 no stranger comes.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
start_etcd disk
start_job 3 1 --survive
((CONTROL)) || { etcdctl user add root:stranger && etcdctl auth enable; } &>log-etcd || broken "etcd has taken no password"
power_off 1
order 0 get
says 15 0 'the get gave FERRY_OK and 1' || fail "a stranger has stalled the job"
