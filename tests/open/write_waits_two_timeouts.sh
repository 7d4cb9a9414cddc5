#!/bin/bash
# K45. A node is paused. An atomic on its unmirrored memory fails only after almost twice FERRY_TIMEOUT, if the rank has
# just put into its mirrored memory. Breaks "fail with an error within a set timeout".
# Cause: PieceWriter::wait_for_other_shard waits for the failover that completes the put, and then a new clock starts.
# Fix: one clock for the whole call. With the argument `control`, nothing is put.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment mirrored, plain;
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = 1};
  int64_t groups[3] = {0}, value = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &mirrored) || ferry_alloc(8, &options, &plain)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 3, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    sleep(1), kill(-groups[1], SIGSTOP), usleep(200000);
    if (argc == 1 && ferry_put((ferry_address){mirrored, 1, 0}, &value, 8, NULL)) return 2;
    const time_t began = time(NULL);
    const ferry_status status = ferry_fetch_add((ferry_address){plain, 1, 0}, FERRY_INT64, 1, NULL, NULL);
    const int took = time(NULL) - began;
    dprintf(1, "%s: with a timeout of 8 s, %s came after %d s\n", took > 10 ? "DEFECT" : "RIGHT",
            ferry_status_name(status), took);
    kill(-groups[1], SIGCONT);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_LEASE=5s FERRY_TIMEOUT=8s timeout -s KILL 40 ferry run --nodes 3 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
