#!/bin/bash
# Of the machines that gather for a job, one is killed, and the one that is to decide loses power. The job must begin
# once there are enough others.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 5
boot_in_turn 3..4 0 1
await 60 'ls folder/.ferry-*/job-*/1-* &>/dev/null' || broken "machine 1 does not answer"
((CONTROL)) || crash 1
boot 2 3..4 --machine 2
sleep 4 # Long enough to begin, if the dead counted.
((CONTROL)) || { ip link set port0 nomaster && crash 0; }
boot 3 3..4
((CONTROL)) || boot 4 3..4
says "a job begins" || fail "three healthy machines, and no job"
finish 2 3
