#!/bin/bash
# The disk that holds the program gives errors for a moment, and a rank dies just then. It must be started again once
# the disk is back. With CONTROL=1 it dies after that.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
type bindfs &>/dev/null && [[ -w /dev/fuse ]] || exit 77
compile steps
mkdir disk home
echo 'echo "pid $$"; exec /run/scene/steps' >disk/start.sh
bindfs -f disk home &
server=$!
await 10 'mountpoint -q home' || exit 77
SAYS_ENTERED=1 ferry run --nodes 3 --survive -- bash /run/scene/home/start.sh &>log </dev/null &
await 60 "((\$(grep -c entered log) == 3))" || broken "the job did not start"
rank=$(grep -m1 ^pid log | cut -d' ' -f2)
{ kill -KILL "$server" && wait "$server"; } 2>/dev/null
((CONTROL)) || kill -KILL "$rank"
((CONTROL)) || await 60 'grep -q "not starting" log' || broken "the death goes unnoticed"
umount -l home && bindfs disk home || broken "the disk did not come back"
((!CONTROL)) || kill -KILL "$rank"
await 60 "grep -q 'has joined the job' log" || fail "the rank is given up for good"
