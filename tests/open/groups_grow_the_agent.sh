#!/bin/bash
# K38's rest. Groups of ranks allocate and free, each group once. The agent keeps something for every group, until the
# next collective of the whole job, and nothing bounds or counts that. Breaks data-path.md: "Every queue has a bound".
# Cause: Collectives keeps each distinct group's last outcome and arrivals.
# Fix: forget a group once all its members have left its last collective. With the argument `control`, it is always the
# same group.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static long private_kib(void) { /* Of the agent, which leads the node's process group. */
  char command[99];
  long kib;
  sprintf(command, "grep RssAnon /proc/%d/status", (int)getpgrp());
  return fscanf(popen(command, "r"), "%*s %ld", &kib) == 1 ? kib : (exit(2), 0);
}
int main(int argc, char** argv) {
  if (ferry_init() || ferry_barrier()) return 2;
  const long before = private_kib();
  for (int set = 1; set < 1 << 12; set += 2) {
    const int members = argc == 1 ? set : 63;
    int ranks[12], count = 0;
    ferry_segment s;
    for (int rank = 0; rank < 12; ++rank)
      if (members >> rank & 1) ranks[count++] = rank;
    if (members >> ferry_rank() & 1 && (ferry_alloc_group(ranks, count, 0, NULL, &s) || ferry_free(s))) return 2;
  }
  const long more = private_kib() - before;
  if (ferry_rank() == 0) dprintf(1, "%s: the agent has grown by %ld KiB\n", more > 512 ? "DEFECT" : "RIGHT", more);
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
timeout -s KILL 28 ferry run --ranks-per-node 12 -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
