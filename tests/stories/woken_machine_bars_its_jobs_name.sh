#!/bin/bash
# One machine of four is suspended. The others expel it, end the job, and are switched off. When it wakes it exits, and
# the next job of that name begins. CONTROL=1: it never wakes.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
export FERRY_EXPEL=8s
machines 7
compile steps
boot_in_turn 3..4 0 1 2
says "a job begins" || broken "the job has not begun"
boot 3 3..4
says "joined the job" 3 || broken "the fourth machine has not joined"
mapfile -t sleepers < <(ip netns pids m3)
ip link set port3 nomaster
kill -STOP "${sleepers[@]}"
says "node 3 has been expelled" || broken "it has not been expelled"
finish 0 1 2
for i in 0 1 2; do ip link set "port$i" nomaster; done
rm stop
((CONTROL)) || { ip link set port3 master hub && kill -CONT "${sleepers[@]}"; }
((CONTROL)) || { says "ended without this machine" 3 && await 60 "[[ ! -e /proc/${launchers[3]}/cwd ]]"; } ||
  fail "the woken machine stays"
unset FERRY_EXPEL
for i in 4 5 6; do boot $i 3..4 --start-timeout 80s; done
await 90 "grep -qs -e 'a job begins' -e start-timeout log[456]"
grep -q "a job begins" log[456] || fail "the next job of that name has not begun"
