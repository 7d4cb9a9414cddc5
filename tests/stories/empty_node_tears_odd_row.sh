#!/bin/bash
# FERRY_MEMORY is set, and a node is 3% full. Two ranks put the same row of 16 MiB at an odd offset there, and meet in a barrier.
# No element may have bytes of both. With CONTROL=1 that is not set.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
(($(awk '/^MemAvailable/ {print $2}' /proc/meminfo) > 4 << 20)) || exit 77
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <string.h>
static uint64_t row[2 << 20];
int main(void) {
  ferry_address at = {.offset = 3};
  if (ferry_init() || ferry_alloc(ferry_rank() ? 0 : sizeof row + 8, NULL, &at.segment)) return 2;
  const int me = ferry_rank();
  memset(row, me, sizeof row);
  for (int turn = 0; turn < 20; ++turn) {
    if (ferry_barrier() || (me > 0 && me % 4 == 0 && ferry_put(at, row, sizeof row, NULL)) || ferry_barrier()) return 2;
    if (me == 0 && ferry_get(row, at, sizeof row, NULL)) return 2;
    for (size_t i = 0; me == 0 && i < sizeof row / 8; ++i)
      if (row[i] != row[i] % 256 * 0x0101010101010101) dprintf(1, "element %zu is torn: %016lx\n", i, row[i]);
  }
  return ferry_finalize();
}
END
compile test
((CONTROL)) || export FERRY_MEMORY=512MiB
FERRY_LEASE=60s FERRY_EXPEL=10min FERRY_TIMEOUT=60s timeout -s KILL 200 ferry run --nodes 3 --ranks-per-node 4 -- \
  ./test &>log </dev/null || broken "the job failed"
! grep -q torn log || fail "$(grep -c torn log) elements were torn on a node with ample room"
