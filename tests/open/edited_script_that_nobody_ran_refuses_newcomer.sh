#!/bin/bash
# The text of `bash -c` names a script that no rank has run, and that is edited. A rank is killed, and is not started again.
# CONTROL=1 changes nothing.
# Cause: the launcher sees which code is named, but not which is run. In doubt it refuses.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
echo true >plot.sh
SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- bash -c 'test -e finished && bash plot.sh; exec ./steps' &>log </dev/null &
says entered || broken "the job does not start"
await 30 'grep -qs ranks pids' || broken "the ranks are not listed"
((CONTROL)) || echo : >plot.sh
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
says 'another version of\|has joined the job' || broken "the death goes unnoticed"
! grep -q "another version of" log || fail "a sound newcomer is refused"
