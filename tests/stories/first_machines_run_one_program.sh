#!/bin/bash
# One of the machines that gather for a job has another build of the program. It must be turned away, and the job must
# begin on the others.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
mkdir old && cp steps old && echo another build >>old/steps
boot_in_turn 3..4 0 1
cd old && boot 2 3..4 && cd .. || exit 2
says 'another version of this program\|a job begins' || fail "nothing happens"
! grep -q "a job begins" log* || fail "the job has begun with both programs"
! wait "${launchers[2]}" || fail "the odd machine has exited with 0"
boot 3 3..4
says "a job begins" || fail "there is no job"
finish 0 1 3
