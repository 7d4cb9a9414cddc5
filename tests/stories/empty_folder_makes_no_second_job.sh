#!/bin/bash
# The folder of a running job comes back empty. Machines that come afterwards must join that job, and begin no other.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
boot_in_turn 2..4 0 1
says "a job begins" || broken "the job does not start"
((CONTROL)) || { mv folder/.ferry-* lost && await 30 'rm -r lost'; } || broken "the folder cannot be emptied"
boot 2 2..4
boot 3 2..4
for m in 2 3; do says "has joined" $m || fail "machine $m has not joined"; done
finish 0 1 2 3
