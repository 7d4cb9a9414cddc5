#!/bin/bash
# 160 threads of one rank take turns at a mutex, and each keeps it for 50 ms, which together is longer than FERRY_TIMEOUT.
# It changes hands all the time, so no lock gives up. With CONTROL=1 there are four threads.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
compile turns
FERRY_TIMEOUT=2s timeout -s KILL 100 ferry run --nodes 1 -- ./turns $((CONTROL ? 4 : 160)) 50 >log 2>&1 ||
  broken "the job failed"
grep -q '^0 locks gave up' log || fail "a mutex that changed hands was given up"
