#!/bin/bash
# No rank ever opens out/progress, which is older than the job. A monitor polls it, it is rewritten, and a killed rank's newcomer must get in.
# CONTROL=1: no monitor.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
mkdir out; echo 1 >out/progress; sleep 0.1
((CONTROL)) || (while :; do read -r _ <out/progress; sleep 0.1; done) &
SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- bash -c 'sleep 0.5; exec ./steps' out &>log </dev/null &
says entered || broken "the job does not start"
await 30 'grep -qs ranks pids' || broken "the ranks are not listed"
sleep 0.5; echo 2 >out/progress
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
says 'another version of\|has joined the job' || broken "the death goes unnoticed"
await 90 "((\$(grep -c 'another version of\|^entered' log) > 3))" || broken "no newcomer comes"
! grep -q "another version of" log || fail "a sound newcomer is refused"
