#!/bin/bash
# K38's rest. With FERRY_MEMORY=4MiB, eight ranks write to a node whose mirror is paused, and its agent takes several
# times that much of private memory. Where a machine or control group has no more, the kernel kills, and the agent is a
# likely victim.
# Cause: logs, receive buffers, checksums and lent pages are not charged to FERRY_MEMORY.
# Fix: charge them to the heap. With the argument `control`, nothing is written.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  static char data[1 << 20];
  int64_t groups[10] = {0};
  long kib = 0;
  if (ferry_init() || ferry_alloc(ferry_rank() ? 0 : sizeof data, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group, which its agent leads. */
  if (ferry_allreduce(groups, 10, FERRY_INT64, FERRY_SUM)) return 2;
  sleep(1);
  if (ferry_rank() == 0) {
    kill(-groups[1], SIGSTOP), sleep(5);
    sprintf(data, "grep RssAnon /proc/%d/status", (int)groups[0]);
    if (fscanf(popen(data, "r"), "%*s %ld", &kib) == 1)
      dprintf(1, "%s: the agent has %ld MiB of private memory\n", kib > 8 << 10 ? "DEFECT" : "RIGHT", kib >> 10);
    kill(-groups[1], SIGCONT);
  }
  if (ferry_rank() > 1 && argc == 1 && !sleep(1))
    for (int i = 0; i < 8; ++i) memset(data, i + 1, sizeof data),
      ferry_put((ferry_address){s, 0, 0}, data, sizeof data, NULL);
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_MEMORY=4MiB FERRY_MIRROR_WIDTH=1 FERRY_LEASE=10s timeout -s KILL 28 ferry run --nodes 10 -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
