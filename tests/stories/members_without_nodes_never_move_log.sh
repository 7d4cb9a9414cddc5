#!/bin/bash
# A job has grown from three machines to five. The agents of two of the first die, and the third machine crashes. The log
# moves to the folder, though no member of etcd has a node any more, and the job outlives another crash.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
export FERRY_EXPEL=15s SAYS_ENTERED=1
machines 5
compile steps
boot_in_turn 3..5 0 1 2
says "a job begins" && says "run etcd" || broken "the job has not begun in etcd"
for machine in 3 4; do
  boot $machine 3..5
  says entered $machine || broken "machine $machine has not joined"
done
for machine in 0 1; do
  kill -KILL "$(pgrep -x ferry-agent -P "${launchers[machine]}")"
  await_failure $machine ip netns exec m3 || broken "node $machine has not died"
  await_mirrors ip netns exec m3 || fail "there is no repair"
done
crash 2
await_failure 2 ip netns exec m3 || fail "the job has not outlived machine 2"
says "log has moved to" 3 && says "log has moved to" 4 || fail "the log has not moved"
! grep -q "cannot outlive.*taken over its log" log? || fail "the log has not gone to the folder"
[[ ! -e /proc/${launchers[1]}/cwd ]] || crash 1
finish 3 4
