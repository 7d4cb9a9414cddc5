#!/bin/bash
# From a login node, an operator names node 2 to `ferry drain --gone`. Only its launcher is paused, so the order is void.
# The login node's link then fails. The command says that nobody answers, and not that the node has been given up.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 4
start_etcd disk
compile steps
for m in 0 1 2; do boot $m 3 --machine $m; done
says "a job begins" || broken "the job did not start"
kill -STOP "${launchers[2]}"
ip netns exec m3 ferry drain job 2 --gone "${place[@]}" &>log-drain &
drain=$!
# The paused launcher's calls pile up: a look, the order, and the next look.
await 60 "((\$(ip netns exec m2 ss -Htn dst 192.0.2.4 | wc -l) >= 3))" || broken "the order was not given"
((CONTROL)) && exit 0
ip link set port3 nomaster
! wait $drain || fail "a node that is up was reported as given up"
grep -q 'no launcher' log-drain || fail "the command has not said that the job is out of reach"
