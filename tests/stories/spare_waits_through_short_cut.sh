#!/bin/bash
# A fourth machine waits for a place in a job of three, one of which is cut off for less than FERRY_EXPEL. No node may
# fail, and the spare must still be there when a machine does leave.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
export FERRY_EXPEL=120s
boot_in_turn 3..3 0 1 2
says "a job begins" || broken "the job does not start"
boot 3 3..3 --start-timeout 5min
sleep 2
((CONTROL)) || { ip link set port1 nomaster && sleep 6 && ip link set port1 master hub; }
sleep 2
! grep -q 'has died\|expelled' log* || fail "a node has failed"
kill -TERM "${launchers[2]}"
says "rank 2 has joined" 3 || fail "the spare has not taken the free place"
finish 0 1 3
