#!/bin/bash
# Two ranks keep writing a column of 200 MiB of floats, which is more than a node copies at once. A rank of another node gets
# all but the first float. Each get gives its bytes. CONTROL=1 gets the first float too.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
compile busy_row
FERRY_MEMORY=512MiB FERRY_TIMEOUT=3s timeout -s KILL 200 ferry run --nodes 2 --ranks-per-node 2 -- \
  ./busy_row 200 $((CONTROL ? 0 : 4)) >log 2>&1 </dev/null
grep -q 'the gets gave' log || broken "the job failed"
grep -q 'gave FERRY_OK' log || fail "the row cannot be read"
