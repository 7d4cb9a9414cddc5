#!/bin/bash
# A rank has as many mappings as vm.max_map_count allows, and gives up a get from a paused node into a registered
# buffer. ferry_abandon waits for as long as the pause lasts. Breaks "fail with an error within a set timeout".
# Cause: giving the buffer back early takes a new mapping, and without one the rank can only wait for the get.
# Fix: keep a mapping in reserve. With the argument `control`, the rank has mappings to spare.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_request request;
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = 1};
  int64_t groups[2] = {0};
  char* buffer;
  if (ferry_init() || ferry_alloc(1 << 20, &options, &s) || ferry_buffer_alloc(4 << 20, (void**)&buffer)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 2, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    sleep(1), kill(-groups[1], SIGSTOP), sleep(1);
    if (fork() == 0) sleep(10), kill(-groups[1], SIGCONT), _exit(0);
    if (ferry_get(buffer + (1 << 20), (ferry_address){s, 1, 0}, 1 << 20, &request)) return 2;
    for (int i = 0; argc == 1 && mmap(NULL, 4096, i % 2, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;) ++i;
    const time_t began = time(NULL);
    ferry_abandon(&request);
    const int took = time(NULL) - began;
    dprintf(1, "%s: with a timeout of 1 s, ferry_abandon took %d s\n", took > 3 ? "DEFECT" : "RIGHT", took);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
(($(cat /proc/sys/vm/max_map_count) <= 1 << 20)) || exit 2
FERRY_DIRECT_GETS=0 FERRY_TIMEOUT=1s timeout -s KILL 28 ferry run --nodes 2 -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
