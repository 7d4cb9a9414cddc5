#!/bin/bash
# A job's only launcher is suspended while its folder is emptied. Nothing tells a new machine of that job, so it begins
# a second one of the same name. With CONTROL=1 the folder stays as it is.
# So it is if all of a job's launchers cannot reach the store.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 2
boot 0 1..2
says "a job begins" || broken "the job does not start"
kill -STOP "${launchers[0]}"
await 30 "grep -q '^State:.T' /proc/${launchers[0]}/status" || broken "the launcher does not stop"
((CONTROL)) || rm -r folder/.ferry-*
boot 1 1..2
says 'a job begins\|looking for earlier agents' 1 || broken "the new machine does nothing"
! grep -q "a job begins" log1 || fail "there are two jobs of one name"
