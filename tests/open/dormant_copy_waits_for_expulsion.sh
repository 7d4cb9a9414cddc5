#!/bin/bash
# One node of two is paused, and the other goes on alone. Then that one falls silent, as in a loss of power, and the first wakes. It has a
# whole copy, but answers no get until the other is expelled. Breaks "the others carry on after about one lease".
# Cause: a node that serves alone needs no lease from the dormant copy's node, so nothing short of its expulsion stops it (Placement::successor).
# Fix: perhaps a takeover that the view store grants; see the journal. With the argument `control`, there is no first pause.
# The same wait can follow an eviction that finds no host, if the quick holder falls silent before the slow one has
# rejoined.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <fcntl.h>
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t groups[2] = {0}, value;
  if (ferry_init() || ferry_alloc(4096, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 2, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    sleep(1);
    if (argc == 1) kill(-groups[1], SIGSTOP), sleep(4);
    if (ferry_get(&value, (ferry_address){s, 1, 0}, 8, NULL)) return 2;
    if (fork() == 0) setpgid(0, 0), kill(-groups[0], SIGSTOP), kill(-groups[1], SIGCONT), creat("swapped", 0600), _exit(0);
  } else {
    while (access("swapped", F_OK)) usleep(10000);
    const time_t start = time(NULL);
    ferry_status status;
    while ((status = ferry_get(&value, (ferry_address){s, 0, 0}, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
    const long took = time(NULL) - start;
    if (status == FERRY_OK) dprintf(1, "%s: with a lease of 1 s, a get was answered after %ld s\n", took > 8 ? "DEFECT" : "RIGHT", took);
    kill(-groups[0], SIGCONT);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_LEASE=1s FERRY_TIMEOUT=3s FERRY_EXPEL=10s timeout -s KILL 60 ferry run --nodes 2 --ranks-per-node 1 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log && exit 1
grep -h -m1 RIGHT log && exit 0
cat log; exit 2
