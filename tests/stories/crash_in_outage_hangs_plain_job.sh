#!/bin/bash
# The etcd of --etcd is down for more than half of FERRY_EXPEL, and one of two machines is killed meanwhile. The job runs
# without --survive, so the other machine ends once etcd is back, with no operator.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
start_etcd disk
FERRY_EXPEL=6s start_job 2 0
kill_etcd
sleep 4
signal_machine KILL 0
start_etcd disk
says 60 1 'exits with [1-9]' || fail "the job has not ended"
