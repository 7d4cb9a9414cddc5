#!/bin/bash
# A long row begins and ends at multiples of 8, but holds a double that is not at one, as packed records may. Rank 0 puts or gets
# the row while rank 1 puts that double, which lies across 256 KiB. It then has half of each value. CONTROL=1 moves the row by 4.
# Cause: nothing tells such a row from an array of aligned elements, so its pieces apply one by one.
# Fix: move all long rows in stretches. See journal/bugs/long_put_tears_misaligned_element.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
compile torn_row
for nodes in 1 2; do
  for call in put get; do
    timeout -s KILL 60 ferry run --nodes "$nodes" --ranks-per-node 2 -- ./torn_row "$call" $((4 * CONTROL)) 320000 262140 12 >log 2>&1 </dev/null ||
      broken "the job failed"
    ! grep -q TORN log || fail "a $call on $nodes node(s) has torn the element"
  done
done
