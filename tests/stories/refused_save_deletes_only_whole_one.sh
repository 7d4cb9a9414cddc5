#!/bin/bash
# A late disk has a whole save, and above it a copy that was cut short. A save that is refused there must leave the
# whole one. CONTROL=1 has no later copy.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile count
run() { timeout -s KILL 60 ferry run --nodes 2 -- ./count "$@" &>>log </dev/null; }
mkdir disk scratch
run live 1000 && cp -r live disk/run && run live 1000 || broken "the first jobs failed"
((CONTROL)) || { mkdir disk/run/save-2 && cp live/save-2/ferry-* disk/run/save-2; } || broken "there is no second save"

run scratch/run 1 mounted &
await 40 '(($(grep -cx "found step 0" log) == 2))' && mount --bind disk scratch && touch mounted && wait $! || broken "no late mount"
grep -q 'It is kept' log || fail "the save was not refused"
[[ -e disk/run/save-1/rank-0 ]] || fail "the refused save has left only $(echo disk/run/*/*)"
