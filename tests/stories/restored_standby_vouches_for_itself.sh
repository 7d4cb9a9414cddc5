#!/bin/bash
# At the second address of --etcd, a backup of the first is started as an etcd of its own. Then machine 1 of two is paused
# and expelled, and rank 0 changes a word. Its machine and the first etcd lose power. Machine 1 wakes, and must not read
# its old copy, though the second etcd has kept running. With CONTROL=1 that starts only during the pause.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
standby=http://192.0.2.254:2479

start_standby() {
  etcd --data-dir backup --listen-client-urls $standby --advertise-client-urls $standby \
    --listen-peer-urls http://127.0.0.1:2480 &>/dev/null &
}

# Each launcher asks a member for this list once it knows when that was started.
is_known_to_all() {
  curl --silent "$1/metrics" | awk '/^grpc_server_handled_total.*"OK".*"MemberList"/ { n = $2 } END { exit n < 2 }'
}
export -f is_known_to_all

machines 2
start_etcd disk
store[1]+=,$standby
FERRY_EXPEL=5s start_job 2 0 --survive
sleep 2 # For the last events of the start.
{ etcdctl snapshot save snapshot && etcdctl snapshot restore snapshot --data-dir backup; } &>/dev/null ||
  broken "there is no backup"
((CONTROL)) || { start_standby && await 30 "is_known_to_all $standby"; } || echo "the launchers do not know the standby"
signal_machine STOP 1
ip link set port1 nomaster # So that no news waits in its sockets.
order 0 put 2
says 60 0 'has put 2' && says 30 0 'node 1 has been expelled' || broken "rank 0 did not go on"
power_off 0
kill_etcd
((!CONTROL)) || start_standby
ip link set port1 master hub
signal_machine CONT 1
order 1 get
says 60 1 'waits for what others know|the get gave' || broken "machine 1 says nothing"
! says 10 1 'the get gave FERRY_OK and 1' || fail "machine 1 has read an old value"
