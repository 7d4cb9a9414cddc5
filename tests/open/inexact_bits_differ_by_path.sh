#!/bin/bash
# One rank adds 1 a thousand times to an exact float that is at the end of its range. Each path gives FERRY_ERR_INEXACT, but
# through shared memory every term is rounded away, and through the agent some are not. CONTROL=1 turns merging off.
# Cause: the agent adds waiting terms to each other, and does not know what their target holds.
# Fix: see journal/bugs/inexact_bits_differ_by_path.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
int main(void) {
  ferry_segment segment;
  const ferry_alloc_options options = {.unmirrored = 1, .sums = FERRY_SUMS_EXACT, .quantum = 1};
  if (ferry_init() || ferry_alloc(4096, &options, &segment)) return 2;
  static float start[1024] = {1 << 24}, ones[1024] = {1};
  float sums[2] = {0, 0};
  for (int round = 0; round < 100 && sums[0] == sums[1] && ferry_rank() == 0; ++round)
    for (int rank = 0; rank < 2; ++rank) {
      const ferry_address at = {segment, rank, 0};
      if (ferry_put(at, start, sizeof start, NULL)) return 2;
      for (int i = 0; i < 1000; ++i) ferry_accumulate(at, ones, sizeof ones, FERRY_FLOAT, NULL, NULL);
      if (ferry_fence() != FERRY_ERR_INEXACT || ferry_get(&sums[rank], at, sizeof *sums, NULL)) return 2;
    }
  if (sums[0] != sums[1]) dprintf(1, "the sums differ: %.0f and %.0f\n", sums[0], sums[1]);
  ferry_finalize();
}
END
compile test
((!CONTROL)) || export FERRY_MERGE=off
timeout -s KILL 120 ferry run --nodes 2 -- ./test >log 2>&1 </dev/null || broken "the job failed"
! grep -q differ log || fail "the result depends on the path"
