#!/bin/bash
# Rank 1 finishes 40 tasks whose sums are parked, and dies. Rank 0 lacks heap to read the copies, so another rank delivers them,
# and none of the 40 is run again. With CONTROL=1 rank 0 has the heap.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile parked_without_heap
FERRY_LEASE=10s FERRY_TIMEOUT=1min FERRY_EXPEL=1h FERRY_MIRROR_WIDTH=1 \
  timeout -s INT -k 5 200 ferry run --nodes 6 --survive -- ./parked_without_heap &>log </dev/null
grep -q '^the sum is 41,' log || broken "the job failed"
grep -q ' with 1 repeats' log || fail "finished tasks were run again"
