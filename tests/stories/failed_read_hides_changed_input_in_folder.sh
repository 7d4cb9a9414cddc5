#!/bin/bash
# An input in a declared folder is edited. Later its disk gives errors for a moment, and a rank dies just then. The newcomer tries until it
# can read the input, and must be refused, since that is another. With CONTROL=1 the rank dies once the disk is back.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
type bindfs &>/dev/null && [[ -w /dev/fuse ]] || exit 77
compile steps
mkdir disk home
echo 1 >disk/input && sleep 0.1
# shellcheck disable=SC2016
echo 'echo "pid $$"; until cat "$1"/input; do sleep 1; done; exec /run/scene/steps' >start.sh
bindfs -f -o attr_timeout=0,entry_timeout=0 disk home &
server=$!
await 10 'mountpoint -q home' || exit 77
FERRY_INPUTS=home SAYS_ENTERED=1 ferry run --nodes 3 --survive -- bash start.sh home &>log </dev/null &
await 60 "((\$(grep -c entered log) == 3))" || broken "the job did not start"
rank=$(grep -m1 ^pid log | cut -d' ' -f2)
echo 2 >home/input
{ kill -KILL "$server" && wait "$server"; } 2>/dev/null
((CONTROL)) || kill -KILL "$rank"
((CONTROL)) || await 60 "grep -q 'not starting\|not connected' log" || broken "the death goes unnoticed"
umount -l home && bindfs disk home || broken "the disk did not come back"
((!CONTROL)) || kill -KILL "$rank"
await 60 "((\$(grep -c 'another version of .*/input\|^entered' log) == 4))" || broken "no newcomer comes"
grep -q 'another version of .*/input' log || fail "a newcomer with another input is let in"
