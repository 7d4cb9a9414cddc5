#!/bin/bash
# K33's rest. One node of two is paused. A rank of the other puts into its own memory, and then cannot read other bytes
# of it. Breaks "Healthy memory carries on": errors are for unreachable targets.
# Cause: the write waits for its second copy, and a rank's gets of a part follow its writes to that part.
# Fix: none that keeps their order. With the argument `control`, nothing is put.
# Gets also wait if a rank fails during the pause and the memory is the paused node's, or if a write to their bytes was
# under way.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t groups[4] = {0}, value = 42;
  if (ferry_init() || ferry_alloc(1 << 20, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 4, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 1) {
    sleep(1), kill(-groups[2], SIGSTOP), sleep(4);
    if (argc == 1) ferry_put((ferry_address){s, 1, 0}, &value, 8, NULL);
    const ferry_status status = ferry_get(&value, (ferry_address){s, 1, 1 << 19}, 8, NULL);
    dprintf(1, "%s: a get of the rank's own memory gave %s\n", status ? "DEFECT" : "RIGHT", ferry_status_name(status));
    kill(-groups[2], SIGCONT);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_TIMEOUT=3s timeout -s KILL 40 ferry run --nodes 2 --ranks-per-node 2 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
