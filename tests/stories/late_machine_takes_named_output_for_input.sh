#!/bin/bash
# The command names an older output, which no rank opens. The job's first ranks have got in without it, and it has grown since.
# A monitor reads it while a late machine's rank starts, and that rank must get in. CONTROL=1: nobody reads it.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 3
export SAYS_ENTERED=1
program=(bash -c 'echo starts; while [[ -e held ]]; do sleep 0.1; done; exec ./steps' output)
echo old >output
boot_in_turn 2..3 0 1
says entered 0 && says entered 1 || broken "the job does not start"
echo new >>output
touch held
boot 2 2..3
says '^starts' 2 || broken "no rank is started"
((CONTROL)) || cat output
rm held
says 'another version of\|entered' 2 || broken "no newcomer comes"
grep -q entered log2 || fail "a sound machine is refused"
