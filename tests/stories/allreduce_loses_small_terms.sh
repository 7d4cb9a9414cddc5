#!/bin/bash
# A floating-point allreduce gives the exact sum, rounded once: 1e300 - 1e300 + 1 is 1. That holds for subnormals, infinities and
# zeros of both signs, in short, long and complex vectors, in a group, and where there is no room for the fast way of long vectors.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
for memory in 0B 16MiB; do
  FERRY_MEMORY=$memory timeout 200 ferry run --nodes 2 --ranks-per-node 3 -- "$python" "$support/exact_sums.py" >log 2>&1 && continue
  ! grep -q WRONG log || fail "a sum is wrong"
  broken "the job failed"
done
