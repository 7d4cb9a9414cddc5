#!/bin/bash
# All processes of one machine of four are stopped, and stay so. Its kernel still accepts calls, but its member of etcd
# does not count. So the log moves to the folder, and the job outlives the crash of another member.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
export FERRY_EXPEL=15s SAYS_ENTERED=1
machines 4
compile steps
boot_in_turn 3..4 0 1 2
says "a job begins" && says "run etcd" || broken "the job has not begun in etcd"
boot 3 3..4
says entered 3 || broken "the fourth machine has not joined"
mapfile -t sleepers < <(ip netns pids m2)
kill -STOP "${sleepers[@]}"
says "now relies on" "[013]" || fail "the log stays in an etcd that has just a majority"
says "node 2 has been expelled" || fail "the machine has not been expelled"
repaired 0
crash 1
says "node 1 has" "[03]" || fail "one crash has stopped the job"
finish 0 3
