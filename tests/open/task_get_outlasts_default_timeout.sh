#!/bin/bash
# A task gets unmirrored memory of a node that is paused for 15 s. It waits for the whole pause, with no error, though
# FERRY_TIMEOUT is 10 s by default. With CONTROL=1 its rank is unwatched.
# Cause: unless FERRY_TIMEOUT is set, a watched task's calls repeat themselves for FERRY_GIVE_UP, since its loop need not look at statuses.
# A fix: none is known that also lets such a loop outlast a pause. journal/one-deadline.md has the options.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile task_in_pause
timeout -s KILL 100 ferry run --nodes 2 --survive -- ./task_in_pause 15 >log 2>&1
! grep -q 'gave FERRY_OK' log || fail "the get waited for the whole pause"
grep -q 'gave FERRY_ERR_UNREACHABLE' log || broken "the get gave no answer"
