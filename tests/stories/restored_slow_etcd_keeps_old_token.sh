#!/bin/bash
# --etcd has a password, and is restored from a snapshot. It then holds requests whose token is from its future, and its other
# answers take 2 s. The launchers must log in again. With CONTROL=1 it comes back as slow, with its own disk.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
start_etcd disk
{ etcdctl user add root:word && etcdctl user grant-role root root && etcdctl auth enable; } &>/dev/null || broken "no user"
(umask 077 && echo word >password)
export ETCDCTL_USER=root:word
for _ in {1..40}; do etcdctl put key value >/dev/null; done # It has been used before.
slow_proxy 2479 2379
store[1]=http://192.0.2.254:2479
await 30 "ETCDCTL_ENDPOINTS=${store[1]} etcdctl get key &>/dev/null" || broken "there is no proxy"
start_job 3 2 --survive --etcd-user root --etcd-password-file password
sleep 2
{ etcdctl snapshot save snapshot && kill_etcd; etcdctl snapshot restore snapshot --data-dir restored; } &>/dev/null ||
  broken "there is no backup"
delay 2; sleep 1
if ((CONTROL)); then start_etcd disk; else start_etcd restored; fi
sleep 20
signal_machine KILL 2
order 0 get
says 90 0 'the get gave FERRY_OK and 1' || fail "etcd answers, and there is no failover"
ends_well 0 1 || fail "the job does not end"
