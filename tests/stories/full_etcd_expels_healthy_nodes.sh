#!/bin/bash
# The etcd of --etcd is out of quota for 50 s, in which a rank dies, so that one machine has something to append. That
# costs only time: no node is expelled, and the survivors finish.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 8
ETCD_QUOTA_BACKEND_BYTES=2000000 start_etcd disk
FERRY_EXPEL=3s start_job 8 1 --survive
((CONTROL)) || await 60 'printf %0100000d 0 | etcdctl put ballast &>/dev/null; etcdctl alarm list | grep -q NOSPACE' ||
  broken "etcd did not fill up"
on_machine 1 pkill -KILL -x word || broken "rank 1 was not found"
sleep 50
revision=$(etcdctl del ballast -w fields | sed -n 's/"Revision" : //p')
etcdctl compact --physical "$revision" && etcdctl defrag
await 30 'etcdctl alarm disarm && etcdctl put key value' || broken "etcd has no room"
says 10 '?' expelled && fail "a healthy node has been expelled"
ends_well 0 {2..7} || fail "the survivors have not finished"
