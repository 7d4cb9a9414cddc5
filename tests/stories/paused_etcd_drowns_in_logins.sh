#!/bin/bash
# A job logs in to its etcd with a password. A pause of etcd must cost no new logins, each of which takes a tenth of a second of a core.
# Then etcd comes back with a disk from before the logins, so that their tokens are from its future. The job must go on.
# With CONTROL=1 there is no pause.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
count=6
machines $count
start_etcd disk
{ etcdctl user add root:word && etcdctl user grant-role root root && etcdctl auth enable; } &>/dev/null || broken "no user"
(umask 077 && echo word >password)
kill -STOP "$etcd" && cp -a disk old && kill -CONT "$etcd"
export ETCDCTL_USER=root:word
for _ in {1..30}; do etcdctl put key value >/dev/null; done
start_job $count 0 --survive --etcd-user root --etcd-password-file password
appends || broken "the log takes no events"
logins() {
  curl -s "$etcd_url/metrics" | grep -Po '^grpc_server_started_total\{grpc_method="Authenticate".*\} \K\d+' || broken "no metrics"
}

before=$(logins)
((CONTROL)) || kill -STOP "$etcd"
sleep 4
kill -CONT "$etcd"
appends || fail "the log takes no events after the pause"
(($(logins) - before < count)) || fail "the pause has cost $(($(logins) - before)) logins"

kill_etcd
start_etcd old
appends && ends_well $(seq 0 $((count - 1))) || fail "etcd answers, and the job still waits for it"
