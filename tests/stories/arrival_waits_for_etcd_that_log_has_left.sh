#!/bin/bash
# A machine with a slow link arrives just as the job's log moves from its own etcd to the folder. It follows, and joins.
# CONTROL=1: the log stays in etcd.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
machines 5
compile steps
boot_in_turn 3..5 0 1 2
says "a job begins" && says "run etcd" || broken "the job has not begun in etcd"
boot 4 3..5
says "joined the job" 4 || broken "the fourth machine has not joined"
tc qdisc add dev port3 root tbf rate 4kbit burst 1600 latency 5s || broken "the link is not slow"
boot 3 3..5 --start-timeout 30s
says "this is machine" 3 || broken "the new machine has no number"
sleep 0.6
if ((!CONTROL)); then
  kill -TERM "${launchers[1]}" "${launchers[2]}"
  says "now relies on" || broken "the log has not moved"
  wait "${launchers[1]}" "${launchers[2]}"
fi
sleep 1
tc qdisc del dev port3 root
await 45 "grep -qs 'joined the job' log3 || [[ ! -e /proc/${launchers[3]}/cwd ]]"
grep -q "joined the job" log3 || fail "the new machine has not joined"
finish 0 3 4
