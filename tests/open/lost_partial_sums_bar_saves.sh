#!/bin/bash
# K14's rest. In a phase, two nodes crash that hold no part of a segment. Every byte of it has two healthy copies, and
# those two nodes never added to it. But a block that another node had partial sums for is lost, with its value from
# before the phase, and the segment can never be saved again. Breaks "never lose data that can't be replaced".
# Cause: a block's mark does not say which nodes had sums for it, and save refuses a segment with any lost block.
# Fix: mark blocks for each set of partial sums. With the argument `control`, nobody adds to the block.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_status status;
  static int64_t groups[6], block[8192], one = 1;
  if (ferry_init() || ferry_alloc(ferry_rank() == 4 ? sizeof block : 0, NULL, &s)) return 2;
  const ferry_address at = {s, 4, 0}; /* On nodes 4 and 5. */
  groups[ferry_rank()] = getpgrp();   /* A node is a process group. */
  if (ferry_allreduce(groups, 6, FERRY_INT64, FERRY_SUM) || ferry_accumulate_begin(s)) return 2;
  for (int term = 0; term < 64 && argc == 1 && ferry_rank() == 3; ++term) /* Its partial sums are on nodes 3 and 4. */
    if (ferry_accumulate(at, block, sizeof block, FERRY_INT64, NULL, NULL) || ferry_fence()) return 2;
  if (ferry_barrier()) return 2;
  if (ferry_rank() == 0) kill(-groups[2], SIGSTOP), kill(-groups[1], SIGKILL), kill(-groups[2], SIGKILL);
  if (ferry_rank() == 1 || ferry_rank() == 2) pause();
  while (ferry_accumulate_end(s) == FERRY_ERR_TIMEOUT) continue;
  const ferry_status got = ferry_get(&one, at, 8, NULL);
  for (int tries = 0; tries < 3; ++tries) status = ferry_save(s, "save");
  dprintf(1, "%s: a get gave %s, and the third save %s\n", got || status ? "DEFECT" : "RIGHT", ferry_status_name(got),
          ferry_status_name(status));
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=2s timeout -s KILL 40 ferry run --nodes 6 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
