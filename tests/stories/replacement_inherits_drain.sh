#!/bin/bash
# A machine is drained, leaves, and is replaced. The new one serves and mirrors its share. With CONTROL=1 there is no drain.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile steps
launch() {
  ferry run --job job --machines 3 --meet-in folder --interface lo --survive --machine "$@" -- ./steps >>log 2>&1 </dev/null &
}
for m in 0 1 2; do launch "$m"; done
await 60 "grep -q 'a job begins' log" || broken "the job did not begin"
((CONTROL)) || ferry drain job 2 || broken "the drain failed"
kill -TERM $!
wait $!
launch 2 --rejoin
await 60 "grep -q 'rank 2 has joined' log" || broken "the machine was not replaced"
await 60 "ferry status job | grep -q '3 at home and mirrored'" || fail "the new machine holds nothing"
