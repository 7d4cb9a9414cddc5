#!/bin/bash
# Machine 1 of two is paused and expelled, while one of three members of --etcd is cut off. Rank 0 changes a word, and its
# machine loses power. A second member comes back with an old disk, and the third is cut off from those two. Machine 1
# wakes, and must not read its old copy, though two members have kept running. With CONTROL=1 the third is killed instead.
# With the argument `in_answer`, the pause begins just as machine 1's launcher has received an answer from etcd.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
type etcd etcdctl &>/dev/null || exit 77
in_own_namespaces "$@"
machines 5
members=()

address_of() { echo "192.0.2.$(($1 + 1))"; }

start_member() { # MACHINE DISK
  local at
  at=http://$(address_of "$1")
  ip netns exec "m$1" etcd --name "e$1" --data-dir "$2" --pre-vote --listen-client-urls "$at:2379" \
    --advertise-client-urls "$at:2379" --listen-peer-urls "$at:2380" --initial-advertise-peer-urls "$at:2380" \
    --initial-cluster e2=http://192.0.2.3:2380,e3=http://192.0.2.4:2380,e4=http://192.0.2.5:2380 &>/dev/null &
  members[$1]=$!
}

kill_member() { kill -KILL "${members[$1]}" && wait "${members[$1]}"; } 2>/dev/null
await_member() { await 60 "etcdctl --endpoints $(address_of "$1"):2379 get key &>/dev/null" || broken "etcd is silent"; }

cuts() { # add|delete MACHINE OTHER...
  local other
  for other in "${@:3}"; do
    ip -n "m$2" route "$1" blackhole "$(address_of "$other")" && ip -n "m$other" route "$1" blackhole "$(address_of "$2")"
  done
}

# Each launcher asks a member for this list once it knows when that was started.
is_known_to_all() {
  curl --silent "$1:2379/metrics" | awk '/^grpc_server_handled_total.*"OK".*"MemberList"/ { n = $2 } END { exit n < 2 }'
}
export -f is_known_to_all

(umask 077 && head -c 32 /dev/urandom >secret)
ip address add 192.0.2.254/24 dev hub
unset ETCDCTL_ENDPOINTS
store=(--etcd "http://192.0.2.3:2379,http://192.0.2.4:2379,http://192.0.2.5:2379" --secret-file secret)
for m in 2 3 4; do start_member "$m" "disk$m"; done
for m in 2 3 4; do await_member "$m"; done
library=
if [[ ${1:-} == in_answer ]]; then
  library=$PWD/held.so
  cc -shared -fPIC "${support:?}/held_answer.c" -o "$library" || broken "the library does not compile"
fi
LD_PRELOAD=$library FERRY_EXPEL=5s start_job 2 0 --survive
for m in 2 3 4; do await 30 "is_known_to_all $(address_of "$m")" || echo "the launchers do not know member $m"; done

# An election would make machine 0 wait too.
leader=$(etcdctl --endpoints 192.0.2.3:2379 member list | awk -F ', ' '$3 == "e2" { print $1 }')
await 60 "etcdctl --endpoints ${store[1]} move-leader $leader >/dev/null" || broken "the first member does not lead"
[[ -z $library ]] || { touch hold && await 60 '[[ -e held ]]'; } || broken "machine 1 gets no answer"
signal_machine STOP 1
ip link set port1 nomaster # So that no news waits in its sockets.
cuts add 3 2 4
kill -STOP "${members[4]}" && cp -a --sparse=always disk4 backup && kill -CONT "${members[4]}" || broken "there is no backup"
order 0 put 2
says 60 0 'has put 2' && says 30 0 'node 1 has been expelled' || broken "rank 0 did not go on"
power_off 0
kill_member 4
cuts add 2 4
((!CONTROL)) || kill_member 2
cuts delete 3 4
start_member 4 backup
await_member 3
ip link set port1 master hub
rm -f hold
signal_machine CONT 1
order 1 get
says 60 1 'waits for what others know|the get gave' || broken "machine 1 says nothing"
! says 10 1 'the get gave FERRY_OK and 1' || fail "machine 1 has read an old value"
