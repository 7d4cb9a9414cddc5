#!/bin/bash
# Two ranks keep writing a column of 200 MiB of floats, on nodes with little room for queues. A rank of another node gets all but
# the first float. That gives FERRY_ERR_UNREACHABLE, though every float is aligned. CONTROL=1 gets the first float too.
# Cause: pieces must agree where they meet, and only those of one copy are sure to. A copy needs room, and has 64 MiB at most.
# See journal/bugs/odd_rows_outgrow_quota.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
compile busy_row
FERRY_MEMORY=512MiB FERRY_TIMEOUT=3s timeout -s KILL 200 ferry run --nodes 2 --ranks-per-node 2 -- \
  ./busy_row 200 $((CONTROL ? 0 : 4)) >log 2>&1 </dev/null
grep -q 'the gets gave' log || broken "the job failed"
grep -q 'gave FERRY_OK' log || fail "the row cannot be read"
