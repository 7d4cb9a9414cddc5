#!/bin/bash
# Each rank's shell writes an env.sh with other text, and an earlier run has left one. A killed rank must be started again.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps

echo T=0 >env.sh && touch -d yesterday env.sh
SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- bash -c 'date +T=%N > env.sh; exec ./steps' &>log </dev/null &
says entered || broken "the job does not start"
await 30 'grep -qs ranks pids' || broken "the ranks are not listed"
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
says 'another version of\|has joined the job' || broken "the death goes unnoticed"
! grep -q "another version of" log || fail "an output passes for the job's code"
