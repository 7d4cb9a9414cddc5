#!/bin/bash
# The etcd of --etcd is backed up, a machine leaves and rejoins, and the backup is restored. `ferry status --etcd` must
# find that machine's new launcher again.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
export FERRY_OPEN_ETCD=on
type etcd etcdctl >/dev/null || broken "there is no etcd"
compile steps
(umask 077 && echo 'the secret of this job' >secret)
url=http://127.0.0.1:2379
export ETCDCTL_API=3 ETCDCTL_ENDPOINTS=$url FERRY_EXPEL=5s
start_etcd() {
  etcd --data-dir "$1" --listen-client-urls $url --advertise-client-urls $url &>/dev/null &
  etcd=$!
  await 20 "curl -s $url/health | grep -q true" || broken "etcd does not start"
}
come_back_with() { { kill -KILL "$etcd" && wait "$etcd"; } 2>/dev/null; sleep 1; start_etcd "$1"; }
launch() {
  ferry run --job job --machines "$count" --etcd $url --secret-file secret --interface lo --survive --machine "$@" \
    -- ./steps &>>log </dev/null &
  launchers[$1]=$!
}
back_up() { etcdctl snapshot save snapshot && etcdctl snapshot restore snapshot --data-dir backup; } &>/dev/null
all_are_up="ferry status --etcd $url 2>&1 | tee log-status | grep -q '4 up'"
count=4
start_etcd disk
for m in 0 1 2 3; do launch $m; done
await 30 'grep -q "a job begins" log' || broken "the job does not start"
((CONTROL)) || back_up || broken "there is no backup"
kill -TERM "${launchers[2]}"
wait "${launchers[2]}"
launch 2 --rejoin
await 30 "$all_are_up" || broken "machine 2 does not rejoin"
((!CONTROL)) || back_up || broken "there is no backup"
come_back_with backup
await 20 "$all_are_up" && exit 0
ferry drain job 0 --etcd $url --secret-file secret &>>log-status
fail "the address of machine 2 has not been put back"
