#!/bin/bash
# The folder of a healthy job that runs its own etcd comes back empty. The job puts its files back, so a new machine
# joins it. With CONTROL=1 the folder stays as it is.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
type etcd &>/dev/null || exit 77
in_own_namespaces "$@"
compile steps
machines 4
boot_in_turn 3..4 0 1 2
says "a job begins" && says "run etcd for this job" || broken "the job does not start with its own etcd"
((CONTROL)) || { mv folder/.ferry-* lost && await 30 'rm -r lost'; } || broken "the folder cannot be emptied"
boot 3 3..4
await 30 "grep -qs 'has joined' log3" || fail "machine 3 has not joined"
finish 0 1 2 3
