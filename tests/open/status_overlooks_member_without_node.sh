#!/bin/bash
# Three machines of four run the job's etcd, and the agent of one dies. Its launcher and its member stay, but only nodes
# report votes. So `ferry status` says that the log needs both other members, though the job outlives the crash of one.
# With CONTROL=1 the agent of the fourth machine dies instead.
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
victim=$((2 + CONTROL))
kill -KILL "$(pgrep -x ferry-agent -P "${launchers[victim]}")"
says "node $victim has died" 0 || broken "the node has not died"
await 90 "ip netns exec m0 ferry status | tee log-status | grep -q 'is mirrored, and has two copies'" ||
  broken "there is no repair"
grep -q "not machines 0-1, which would take the job.s log" log-status || exit 0
crash 1
! await 30 'grep -q "node 1 has" log0' || fail "the job has outlived a machine that its log was said to need"
