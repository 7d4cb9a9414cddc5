#!/bin/bash
# K33's last rest. One node of two is paused, and a rank of the other dies. Its neighbour then cannot read its own
# memory, which nobody has written. Breaks "Healthy memory carries on".
# Cause: the dormant copy might have a write of the dead rank, and nobody may be shown its absence (Primary::must_withhold_all).
# Fix: perhaps to know which copy led last; see the journal. With the argument `control`, nobody dies.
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
    sleep(1), kill(-groups[2], SIGSTOP), sleep(2);
    if (argc == 1) raise(SIGKILL);
  }
  if (ferry_rank() == 0) {
    sleep(6);
    const ferry_status status = ferry_get(&value, (ferry_address){s, 0, 1 << 19}, 8, NULL);
    dprintf(1, "%s: a get of bytes that nobody wrote gave %s\n", status ? "DEFECT" : "RIGHT", ferry_status_name(status));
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
