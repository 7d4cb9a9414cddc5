#!/bin/bash
# A job replaces its machine 1, and the badges are then restored to what they were before. When machine 2 leaves too, a
# new machine must get that number.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 5
boot_in_turn 3..3 0 1 2
says "a job begins" || broken "the job does not start"
mkdir backup && cp folder/.ferry-*/badge-* backup
kill -TERM "${launchers[1]}"
wait "${launchers[1]}"
boot 3 3..3
says "rank 1 has joined" || broken "machine 1 is not replaced"
((CONTROL)) || cp backup/* folder/.ferry-*/
kill -TERM "${launchers[2]}"
wait "${launchers[2]}"
((CONTROL)) || cp backup/* folder/.ferry-*/
boot 4 3..3
says "rank 2 has joined" || fail "machine 2 is not replaced"
finish 0 3 4
