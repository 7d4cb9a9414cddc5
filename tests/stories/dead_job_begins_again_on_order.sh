#!/bin/bash
# A job loses both its machines. New ones, at other addresses, cannot know that, and must wait. They begin it again
# once the operator has run the command that they name.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
boot_in_turn 2..4 0 1
says "a job begins" || broken "the job does not start"
crash 0
crash 1
rm log0 log1
boot 2 2..4
boot 3 2..4
says 'lets it begin again\|a job begins' '[23]' || fail "no order is named"
! grep -q "a job begins" log* || fail "the job was taken for dead on a guess"
eval "$(sed -n 's/.*lets it begin again: //p' log* | head -n 1)"
says "a job begins" || fail "the order has had no effect"
finish 2 3
