#!/bin/bash
# One node of two is paused. One rank of the other gets from its memory, and a moment later another rank flushes a put to it.
# After a lease the mirror answers the get. The flush must wait for the paused node, and fails a whole timeout after that answer.
# Breaks the fifth promise, that operations to a paused target "fail with an error within a set timeout".
# Cause: an answer to a node's oldest request is progress for all that wait behind it (Stream::on_round).
# Fix: count no answered get as progress for a write that is held. With the argument `control`, there is no get.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t groups[4] = {0}, value = 42;
  if (ferry_init() || ferry_alloc(1 << 20, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 4, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    sleep(1), kill(-groups[2], SIGSTOP), usleep(300000);
    if (argc == 1) ferry_get(&value, (ferry_address){s, 2, 1 << 19}, 8, NULL);
  }
  if (ferry_rank() == 1) {
    usleep(1600000);
    const double start = now();
    ferry_put((ferry_address){s, 2, 0}, &value, 8, NULL);
    const ferry_status status = ferry_flush(2);
    const double took = now() - start;
    if (status == FERRY_ERR_TIMEOUT)
      dprintf(1, "%s: with a timeout of 6 s, a flush failed after %.1f s\n", took > 8 ? "DEFECT" : "RIGHT", took);
    kill(-groups[2], SIGCONT);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_LEASE=5s FERRY_TIMEOUT=6s timeout -s KILL 60 ferry run --nodes 2 --ranks-per-node 2 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log && exit 1
grep -h -m1 RIGHT log && exit 0
cat log; exit 2
