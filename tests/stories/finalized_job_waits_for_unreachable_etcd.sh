#!/bin/bash
# The etcd of --etcd has gone for good, and then the ranks finalise. They end well. Their launchers give the log up after
# FERRY_GIVE_UP, say so, and exit once they have waited for their agents.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
start_etcd disk
FERRY_LEASE=500ms FERRY_EXPEL=1s FERRY_GIVE_UP=4s start_job 2 0 --survive
kill_etcd
for m in 0 1; do order $m end; done
for m in 0 1; do says 15 $m 'has ended with FERRY_OK' || fail "rank $m waits for the log"; done
for m in 0 1; do says 15 $m 'FERRY_GIVE_UP.*still waits for' || fail "machine $m waits for good"; done
for m in 0 1; do says 30 $m 'exits with 1$' || fail "machine $m has not ended"; done
grep -q 'FERRY_GIVE_UP.*waits for its log' log0 log1 || fail "the first to leave has not named the log"
