#!/bin/bash
# A job's wrapper writes a script and runs it. An earlier run has left one with other text. A killed rank is not started again.
# So it is for a Python module. CONTROL=1: there is no older script.
# Cause: nothing shows which version of a script a rank has read, so this looks like an edit just after the ranks' start.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
((CONTROL)) || echo 'exec ./steps # old' >inner.sh
echo 'echo "exec ./steps" >draft$$ && mv draft$$ inner.sh && exec bash inner.sh' >run.sh
SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- bash run.sh &>log </dev/null &
says entered || broken "the job does not start"
await 30 'grep -qs ranks pids' || broken "the ranks are not listed"
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
says 'another version of\|has joined the job' || broken "the death goes unnoticed"
! grep -q "another version of" log || fail "a newcomer with the job's own script is refused"
