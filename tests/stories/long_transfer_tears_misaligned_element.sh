#!/bin/bash
# A long row of doubles lies behind a header of 4 bytes. Rank 0 puts, fills or gets it, while rank 1 puts and gets the one
# element that lies across the end of a piece. That element stays whole in shared memory, in mirrored memory and across nodes.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
compile torn_row
for nodes in 1 2; do
  for row in "put 4 320000 262140" "put 0 1000004 524284" "get 4 320000 262140" "get 4 320000 262076" "fill 4 4200000 4194300"; do
    # shellcheck disable=SC2086  # The row is four words.
    FERRY_TIMEOUT=60s timeout -s KILL 120 ferry run --nodes "$nodes" --ranks-per-node 2 -- ./torn_row $row 0.7 >log 2>&1 </dev/null ||
      broken "the job failed"
    ! grep -q TORN log || fail "the element is torn by $row on $nodes node(s)"
  done
done
