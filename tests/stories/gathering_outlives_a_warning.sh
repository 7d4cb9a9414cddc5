#!/bin/bash
# Two machines wait in etcd for a third, and the one that is to decide is warned. The other must wait on, and begin the
# job with the next two.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
start_etcd disk
boot_in_turn 3..5 0 1
await 60 'etcdctl get --prefix --keys-only /ferry | grep -q machines/1-' || broken "machine 1 does not answer"
kill -TERM "${launchers[CONTROL]}"
wait "${launchers[CONTROL]}"
sleep 2 # The other is alone for a while.
boot_in_turn 3..5 2 3
says "a job begins" || fail "there is no job"
finish $((1 - CONTROL)) 2 3
