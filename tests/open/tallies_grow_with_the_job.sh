#!/bin/bash
# K43. Each node holds a tally for every rank of the job that adds to it in a pool, and sets room aside for them. So
# over the job that memory grows as the square of the ranks. The script compares the room on one node, in jobs of 2 and
# of 8 nodes. Breaks the rule against "metadata that grows as processes squared".
# Cause: Ledger::affordable_cells, and core/replication/receipts.h, keep a tally for each task in hand in every copy.
# Fix: a protocol in which a write can wait for room; the journal says why. With the argument `control`, both jobs have
# 2 nodes.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
static long room(void) { /* Of node 0, in units of 16 KiB. */
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = 1};
  long fits = 0;
  ferry_segment s;
  for (long step = 2048; step; step /= 2, ferry_barrier())
    if (ferry_alloc(ferry_rank() ? 0 : (fits + step) << 14, &options, &s) == FERRY_OK) fits += step, ferry_free(s);
  return fits;
}
int main(void) {
  ferry_segment s;
  ferry_tasks pool;
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  const long before = room();
  if (ferry_tasks_begin(0, &s, 1, &pool)) return 2;
  const long during = room();
  if (ferry_rank() == 0) printf("%ld\n", 16 * (before - during));
  ferry_tasks_end(pool), ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
taken() { FERRY_MEMORY=48MiB FERRY_PHASE_NODES=99 timeout -s KILL 14 ferry run --nodes $1 -- ./test; }
small=$(taken 2) && large=$(taken $(($# ? 2 : 8))) || exit 2
((large > 2 * small + 64)) && {
  echo "DEFECT: a pool took $small KiB of a node, and $large KiB in the larger job"; exit 1; }
echo "RIGHT: a pool took $small KiB of a node, and then $large KiB"
