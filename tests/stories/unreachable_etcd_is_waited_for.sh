#!/bin/bash
# The etcd of --etcd has gone for good. A machine whose rank has died keeps its memory for the rank that is left. Once
# that has gone too, both launchers end after FERRY_GIVE_UP, and say what they have waited for.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
start_etcd disk
FERRY_LEASE=700ms FERRY_GIVE_UP=8s start_job 2 0 --survive
kill_etcd
on_machine 0 pkill -KILL -x word
! says 10 0 'has found no rank' || fail "a machine has given up memory that a rank may need"
on_machine 1 pkill -KILL -x word
for m in 0 1; do
  says 60 $m 'FERRY_GIVE_UP.*still waits for' && says 60 $m 'exits with 1$' || fail "machine $m waits for good"
done
grep -q 'FERRY_GIVE_UP.*waits for its log' log0 log1 || fail "the first to leave has not named the log"
