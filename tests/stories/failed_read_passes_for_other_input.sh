#!/bin/bash
# The disk that holds an input gives errors for a moment, and a rank dies just then. Once the disk is back, another rank
# dies. The input has never changed, so its newcomer must be let in. With CONTROL=1 no rank dies during the errors.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
type bindfs &>/dev/null && [[ -w /dev/fuse ]] || exit 77
compile steps
mkdir disk home
echo 1 >disk/input
# shellcheck disable=SC2016
echo 'echo "pid $$"; until cat "$1"; do sleep 1; done; exec /run/scene/steps' >start.sh
bindfs -f -o attr_timeout=60,entry_timeout=60 disk home & # It remembers attributes, as NFS does.
server=$!
await 10 'mountpoint -q home' || exit 77
FERRY_INPUTS=home/input SAYS_ENTERED=1 ferry run --nodes 3 --survive -- bash start.sh home/input &>log </dev/null &
await 60 "((\$(grep -c entered log) == 3))" || broken "the job did not start"
mapfile -t ranks < <(grep ^pid log | cut -d' ' -f2)
{ kill -KILL "$server" && wait "$server"; } 2>/dev/null
((CONTROL)) || kill -KILL "${ranks[0]}"
((CONTROL)) || await 60 "grep -q 'not starting\|not connected' log" || broken "the death goes unnoticed"
umount -l home && bindfs disk home || broken "the disk did not come back"
answers() { await 60 "((\$(grep -c 'another version of\|^entered' log) == $1))" || broken "no newcomer comes"; }
((CONTROL)) || answers 4
kill -KILL "${ranks[1]}"
answers $((5 - CONTROL))
! grep -q 'another version of' log || fail "newcomers are refused for an input that has never changed"
