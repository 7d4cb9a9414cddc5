#!/bin/bash
# A watched task gets unmirrored memory of a node that is paused. FERRY_TIMEOUT is set, so the get gives an error while the pause lasts.
# With CONTROL=1 its rank is unwatched.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile task_in_pause
FERRY_TIMEOUT=4s FERRY_EXPEL=10min timeout -s KILL 100 ferry run --nodes 2 --survive -- ./task_in_pause 36 >log 2>&1
! grep -q 'gave FERRY_OK' log || fail "the get waited for the whole pause"
grep -q 'gave FERRY_ERR_UNREACHABLE' log || broken "the get gave no answer"
