#!/bin/bash
# One machine of four is suspended behind a firewall that refuses calls. The others expel it, end the job, and are
# switched off. They have taken its launcher for dead, and left it no note. So when it wakes it puts its badge back, and
# no job of that name can begin. With CONTROL=1 the firewall drops the calls.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type nft etcd &>/dev/null || exit 77
export FERRY_EXPEL=8s
machines 4
compile steps
boot_in_turn 3..4 0 1 2
says "a job begins" || broken "the job has not begun"
boot 3 3..4
says "joined the job" 3 || broken "the fourth machine has not joined"
mapfile -t sleepers < <(ip netns pids m3)
kill -STOP "${sleepers[@]}"
((CONTROL)) || refusal='tcp flags syn reject with tcp reset;'
ip netns exec m3 nft "table ip wall { chain in { type filter hook input priority 0; policy drop; $refusal }; }" ||
  broken "there is no firewall"
says "node 3 has been expelled" || broken "it has not been expelled"
finish 0 1 2
for m in 0 1 2; do ip link set "port$m" nomaster; done
ip netns exec m3 nft delete table ip wall
kill -CONT "${sleepers[@]}"
await 20 "[[ ! -e /proc/${launchers[3]}/cwd ]]" || ! ls folder/.ferry-*/badge-job.3-* || fail "the woken machine keeps the name"
