#!/bin/bash
# 96 ranks share a control group of 1 GiB that is full, and write to each other while a node is paused. Their nodes' memory grows by more
# than the 96 MiB that segments leave free, so the kernel would kill a rank. The job is only shown a control group.
# Cause: each rank may use 1.25 MiB of bounce buffers without asking the kernel, and the slack does not grow with the number of ranks.
# Segments leave room for that, but here something else has filled the group.
# Fix: none is known that keeps no room from repairs. With the argument `control`, there are 16 ranks.
unshare --mount true || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
#define PATIENTLY(call) for (ferry_status status; (status = (call)) != FERRY_OK;) if (status != FERRY_ERR_TIMEOUT) return 2
static char data[128 << 10];
static int64_t node_memory(void) {
  struct stat about;
  char path[32], name[12];
  for (int fd = 0; fd < 1024; ++fd) {
    sprintf(path, "/proc/self/fd/%d", fd);
    if (readlink(path, name, sizeof name) == sizeof name && name[1] == 'm' && fstat(fd, &about) == 0) return about.st_blocks * 512;
  }
  exit(2);
}
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(sizeof data, NULL, &s)) return 2;
  const int me = ferry_rank(), ranks = ferry_size(), is_first = me % (ranks / 8) == 0;
  if (me == 0 && system("cd /sys/fs/cgroup && echo $((1 << 30)) | tee memory.current >memory/memory.usage_in_bytes")) return 2;
  PATIENTLY(ferry_barrier());
  int64_t growth = is_first ? -node_memory() : 0;
  PATIENTLY(ferry_barrier());
  if (me == 0) kill(getpgrp(), SIGSTOP);
  for (int i = 0; i < 200 && ferry_put((ferry_address){s, (me + 13 * i) % ranks, 0}, data, sizeof data, NULL) == FERRY_OK;) ++i;
  if (me == 0) sleep(2), kill(getpgrp(), SIGCONT);
  PATIENTLY(ferry_barrier());
  growth += is_first ? node_memory() : 0;
  PATIENTLY(ferry_allreduce(&growth, 1, FERRY_INT64, FERRY_SUM));
  if (me == 0) dprintf(1, "%s: the nodes have grown by %d MiB\n", growth > 96 << 20 ? "DEFECT" : "RIGHT", (int)(growth >> 20));
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
[ -z "${1:-}" ] && each=12 || each=2
FERRY_TIMEOUT=1s FERRY_LEASE=10min FERRY_EXPEL=1h unshare --mount sh -c 'mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory &&
  echo $((1 << 30)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes && exec "$@"' - \
  timeout 60 ferry run --nodes 8 --ranks-per-node $each -- ./test >log 2>&1
grep -m1 DEFECT log && exit 1
grep -m1 RIGHT log && exit 0
cat log; exit 2
