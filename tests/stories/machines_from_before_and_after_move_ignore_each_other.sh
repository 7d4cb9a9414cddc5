#!/bin/bash
# A job begins with its own etcd, a warning moves its log to the folder, and two machines come. The whole job is then
# suspended for more than half of FERRY_EXPEL. The launchers from before and after the move answer each other, and go on.
# CONTROL=1: the log is in the folder from the start.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
((!CONTROL)) || mount -o remount,size=100m /dev/shm
export FERRY_EXPEL=16s
machines 5
compile steps
boot_in_turn 3..6 0 1 2
says "a job begins" || broken "the job has not begun"
kill -TERM "${launchers[2]}"
wait "${launchers[2]}"
((CONTROL)) || says "now relies on" || broken "the log has not moved"
all=(0 1 3 4)
for i in "${all[@]:2}"; do
  boot "$i" 3..6
  says "joined the job" "$i" || broken "machine $i has not joined"
done
sleep 3
mapfile -t sleepers < <(for i in "${all[@]}"; do ip netns pids "m$i"; done)
kill -STOP "${sleepers[@]}"
sleep 14
kill -CONT "${sleepers[@]}"
finish "${all[@]}"
! grep -q expelled log? || fail "a healthy machine was expelled"
