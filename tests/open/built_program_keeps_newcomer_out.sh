#!/bin/bash
# A job's wrapper brings its program up to date, as `make` does, and then runs it. If an older build was there, no killed rank
# is started again.
# Cause: what a wrapper names counts as it was before the job began. Only new files are adopted later, since an older one may
# have been changed just after the first ranks ran it. Each rank would have to say which program it runs.
# With CONTROL=1 there is no older build.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
((CONTROL)) || { cp /bin/true built && touch -d yesterday built; }
echo 'flock lock cp -u steps built && exec ./built' >run.sh
SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- bash run.sh &>log </dev/null &
says entered || broken "the job does not start"
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
says 'another version of\|has joined the job' || broken "the death goes unnoticed"
! grep -q "another version of" log || fail "a newcomer with the job's own program is refused"
