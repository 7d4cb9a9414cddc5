#!/bin/bash
# The second of the machines that gather for a job is cut off just as the third comes. The job must begin on all three.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 3
boot_in_turn 3..5 0 1
await 60 'ls folder/.ferry-*/job-*/1-* &>/dev/null' || broken "machine 1 does not answer"
((CONTROL)) || ip link set port1 nomaster
boot_in_turn 3..5 2
sleep 2
ip link set port1 master hub
says "a job begins" || fail "there is no job"
finish 0 1 2
