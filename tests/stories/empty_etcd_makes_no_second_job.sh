#!/bin/bash
# The etcd of a running job comes back empty while three more machines wait for it. They must join that job, and begin
# no other.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 5
start_etcd disk
boot_in_turn 2..5 0 1
says "a job begins" || broken "the job does not start"
crash_etcd
for m in 2 3 4; do boot $m 2..5; done
sleep 2
((CONTROL)) || rm -r disk
start_etcd disk
for m in 2 3 4; do says "has joined" $m || fail "machine $m has not joined"; done
finish 0 1 2 3 4
