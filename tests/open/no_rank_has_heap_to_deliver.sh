#!/bin/bash
# Rank 1 finishes 40 tasks whose sums are parked, and dies. No rank has heap to read the copies, so all 40 are run again.
# The sums are right. Cause: a delivery holds a rank's copies in the heap. One that read them piece by piece, into room that the
# pool has set aside, could not fail. With CONTROL=1 the ranks have the heap.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile parked_without_heap
FERRY_LEASE=10s FERRY_TIMEOUT=1min FERRY_EXPEL=1h FERRY_MIRROR_WIDTH=1 \
  timeout -s INT -k 5 200 ferry run --nodes 6 --survive -- ./parked_without_heap all &>log </dev/null
grep -q '^the sum is 41,' log || broken "the job failed"
grep -q ' with 1 repeats' log || fail "finished tasks were run again"
