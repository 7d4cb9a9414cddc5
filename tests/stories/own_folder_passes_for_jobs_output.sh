#!/bin/bash
# Only the late machine has the folder `extra` that the command names, on its own disk, with an input that is older than the job. It is edited,
# and the rank is killed. Its newcomer reads other bytes than the rank did, and must be refused. (CONTROL=1: the first machines have an empty `extra`.)
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
export SAYS_ENTERED=1
# shellcheck disable=SC2016
program=(bash -c 'echo read $(cat extra/* 2>/dev/null); exec /run/scene/steps' extra)
mkdir -p own/extra
((CONTROL)) && mkdir extra
echo 1 >own/extra/input
sleep 0.1
boot_in_turn 3..4 0 1 2
says "a job begins" || broken "the job does not start"
cd own && boot 3 3..4 --pid-file ../pids3 && cd ..
says '^entered' 3 && await 30 "grep -qs 'ranks.:.[0-9]' pids3" || broken "machine 3 does not join"
echo 2 >own/extra/input
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids3)"
await 90 "((\$(grep -c 'another version of\|^entered' log3) > 1))" || broken "no newcomer comes"
grep -q 'another version of' log3 || fail "a newcomer with another input is let in"
