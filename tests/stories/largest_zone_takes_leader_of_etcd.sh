#!/bin/bash
# A job has three machines in zone a, and one each in b and c. Its --etcd has a member in each zone. Zone a loses power,
# and the other members are slow to elect a leader. They have lost nothing, so the survivors take over zone a's memory.
# With the argument `own`, the job runs its own etcd, and its log moves to the folder.
# With `restarted`, one more member is started again. That proves nothing of its disk, so the survivors wait.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
type etcd etcdctl &>/dev/null || exit 77
in_own_namespaces "$@"
machines 5
zones=(a a a b c)
members=()
export at=http://192.0.2.254

start_member() {
  etcd --name "e$1" --data-dir "disk$1" --listen-client-urls "$at:200$1" --advertise-client-urls "$at:200$1" \
    --listen-peer-urls "$at:300$1" --initial-advertise-peer-urls "$at:300$1" \
    --initial-cluster "e0=$at:3000,e1=$at:3001,e2=$at:3002" &>/dev/null &
  members[$1]=$!
}

# Each launcher asks a member for this list once it knows when that was started.
is_known_to_all() {
  curl --silent "$at:200$1/metrics" | awk '/^grpc_server_handled_total.*"OK".*"MemberList"/ { n = $2 } END { exit n < 5 }'
}
export -f is_known_to_all on_machine

if [[ ${1:-} != own ]]; then
  (umask 077 && head -c 32 /dev/urandom >secret)
  ip address add 192.0.2.254/24 dev hub
  export ETCDCTL_ENDPOINTS=$at:2000,$at:2001,$at:2002
  store=(--etcd "$ETCDCTL_ENDPOINTS" --secret-file secret)
  for member in 0 1 2; do start_member "$member"; done
  await 60 'etcdctl endpoint health &>/dev/null' || broken "etcd did not start"
fi
FERRY_LEASE=3s FERRY_EXPEL=300s start_job 5 0 --survive
if [[ ${1:-} == own ]]; then
  await 60 'on_machine 4 ferry status job | grep "Outlives.*any one zone" >/dev/null' || broken "the job outlives no zone"
  for m in 3 4; do members[m - 2]=$(pgrep --ns "$(ip netns pids "m$m" | sort -n | head -1)" --nslist net -x etcd); done
else
  await 60 'is_known_to_all 1 && is_known_to_all 2' || echo "the launchers do not know the members"
fi

kill -STOP "${members[@]}"
printf 'link set port%s nomaster\n' 0 1 2 | ip -batch -
for m in 0 1 2; do signal_machine KILL "$m"; done
[[ ${1:-} == own ]] || { kill -KILL "${members[0]}" && wait "${members[0]}"; } 2>/dev/null
sleep 8
if [[ ${1:-} == restarted ]]; then
  { kill -KILL "${members[1]}" && wait "${members[1]}"; } 2>/dev/null
  start_member 1
fi
kill -CONT "${members[1]}" "${members[2]}"

if [[ ${1:-} == restarted ]]; then
  for m in 3 4; do says 60 "$m" 'waits for what others know' || fail "machine $m has believed an etcd without proof"; done
  exit 0
fi
for m in 3 4; do
  order "$m" get
  says 60 "$m" 'the get gave FERRY_OK and 1' || fail "machine $m has not outlived zone a"
done
