#!/bin/bash
# The etcd of --etcd is down for more than half of FERRY_EXPEL, and one of two machines loses power shortly before it is
# back. That one had just said that it knew no more of the log, so the survivor goes on without its operator.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
start_etcd disk
FERRY_EXPEL=30s start_job 2 0 --survive
kill_etcd
sleep 16
power_off 0
start_etcd disk
order 1 get
says 60 1 'the get gave FERRY_OK and 1' || fail "the survivor needs its operator"
