#!/bin/bash
# One node of two is paused. One rank of the other gets from its memory. A moment later a second rank puts to its own, and a third gets those
# bytes, which it may not be shown yet. After a lease the first get is answered, and the last fails a whole timeout after that answer.
# Breaks the fifth promise, that operations to a paused target "fail with an error within a set timeout".
# Cause: an answer to an older request is progress for all gets (Stream::on_round), and no rank knows that its get is withheld.
# Fix: perhaps to tell it so; see the journal. With the argument `control`, there is no first get.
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
  int64_t groups[6] = {0}, value = 42;
  if (ferry_init() || ferry_alloc(4096, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 6, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    sleep(1), kill(-groups[3], SIGSTOP), usleep(300000);
    if (argc == 1) ferry_get(&value, (ferry_address){s, 3, 0}, 8, NULL);
  }
  if (ferry_rank() == 1) usleep(1600000), ferry_put((ferry_address){s, 1, 0}, &value, 8, NULL);
  if (ferry_rank() == 2) {
    usleep(1900000);
    const double start = now();
    const ferry_status status = ferry_get(&value, (ferry_address){s, 1, 0}, 8, NULL);
    const double took = now() - start;
    if (status == FERRY_ERR_UNREACHABLE)
      dprintf(1, "%s: with a timeout of 6 s, a get failed after %.1f s\n", took > 8 ? "DEFECT" : "RIGHT", took);
    kill(-groups[3], SIGCONT);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_LANES=1 FERRY_LEASE=5s FERRY_TIMEOUT=6s timeout -s KILL 60 ferry run --nodes 2 --ranks-per-node 3 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log && exit 1
grep -h -m1 RIGHT log && exit 0
cat log; exit 2
