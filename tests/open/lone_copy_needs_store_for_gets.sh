#!/bin/bash
# K33. One node of two is paused, and the other serves gets alone. The view store then goes down, and those gets time
# out, though the memory's node is healthy. Breaks model.md: while
# the store is down, "Healthy memory carries on".
# Cause: with its mirror silent, only the store can tell a primary that it has not been deposed (Primary::holds_lease).
# Fix: none is safe; journal/bugs has the argument. With the argument `control`, the store stays up.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t groups[2] = {0}, value;
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  const ferry_address mine = {s, 0, 0};
  groups[ferry_rank()] = getpgrp(); /* A node is a process group, and its launcher keeps the store. */
  if (ferry_allreduce(groups, 2, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    sleep(1), kill(-groups[1], SIGSTOP), sleep(3);
    if (ferry_get(&value, mine, 8, NULL)) return 2;
    if (argc == 1) kill(getppid(), SIGSTOP);
    sleep(3);
    const ferry_status status = ferry_get(&value, mine, 8, NULL);
    dprintf(1, "%s: a get of the rank's own memory gave %s\n", status ? "DEFECT" : "RIGHT", ferry_status_name(status));
    kill(getppid(), SIGCONT), kill(-groups[1], SIGCONT);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_TIMEOUT=3s timeout -s KILL 28 ferry run --nodes 2 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
