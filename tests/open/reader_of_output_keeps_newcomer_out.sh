#!/bin/bash
# The command names a log that was there before the job, and has grown. Another process reads it while a newcomer
# starts, as `tail -f` does. The newcomer is refused, and the job exits with 1: the watch cannot tell who has read.
# CONTROL=1: nobody reads it.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
cat >slow.sh <<'END'
while [[ -e held ]]; do echo "held back" && sleep 0.1; done
exec ./steps
END
echo old >output
ferry run --nodes 3 --survive --pid-file pids -- bash slow.sh output &>log </dev/null &
says "a job begins" || broken "the job does not start"
echo new >>output
touch held
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
says "held back" || broken "the rank is not started again"
((CONTROL)) || cat output
rm held
says 'another version of\|has joined the job' || broken "no newcomer comes"
touch stop
wait $!
! grep -q "another version of" log || fail "a newcomer is refused for what another process has read"
