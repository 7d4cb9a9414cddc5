#!/bin/bash
# The launcher of machine 0 is paused, as by Ctrl-Z. Its node works on, and so do the job and its log. `ferry drain` of
# node 3 hands its order to another machine. (CONTROL=1: the launcher of machine 1 is paused instead.)
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 4
start_etcd disk
compile steps
for m in 0 1 2 3; do boot $m 4 --machine $m; done
says "a job begins" || broken "the job did not start"
kill -STOP "${launchers[CONTROL]}"
await 30 "grep -q stopped /proc/${launchers[CONTROL]}/status" || broken "the launcher has not stopped"
ferry drain job 3 --no-wait &>log-drain || fail "the job has not taken the order"
kill -CONT "${launchers[CONTROL]}"
ferry drain job 3 &>log-drain || fail "the node was not drained"
