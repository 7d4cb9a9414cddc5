#!/bin/bash
# A machine has room for new mirrors only in what is kept for its ranks' bounce buffers. One node falls silent for good,
# and a second crashes 8 s later. Memory is lost that a repair would have saved. The job is only shown a control group.
# Cause: that room stays closed until the silent node is expelled, since a pause fills the buffers and looks the same.
# Fix: perhaps to let buffers stop growing on a full machine. With the argument `control`, the first node is killed.
unshare --mount true || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t groups[32] = {0}, value;
  if (ferry_init() || ferry_alloc(4 << 20, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 32, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() != 0) {
    while (access("done", F_OK) != 0) usleep(100000);
    return 0;
  }
  if (system("cd /sys/fs/cgroup && echo $((830 << 20)) | tee memory.current >memory/memory.usage_in_bytes")) return 2;
  sleep(1), kill(-groups[24], argc == 1 ? SIGSTOP : SIGKILL);
  sleep(8), kill(-groups[16], SIGKILL);
  if (argc == 1) kill(-groups[24], SIGKILL);
  int lost = 0;
  for (int rank = 0; rank < 32; ++rank) lost += ferry_get(&value, (ferry_address){s, rank, 0}, 8, NULL) == FERRY_ERR_LOST;
  dprintf(1, "%s: the memory of %d ranks is lost\n", lost ? "DEFECT" : "RIGHT", lost);
  return system("touch done");
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_LEASE=2s FERRY_EXPEL=1min unshare --mount sh -c 'mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory &&
  echo $((1 << 30)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes && exec "$@"' - \
  timeout -s KILL 60 ferry run --nodes 4 --ranks-per-node 8 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
