#!/bin/bash
# 192 ranks, on 24 nodes of 8 lanes, are shown a control group of 1 GiB. An allocation must not get the room that their
# agents' queues need. Then the group is full, and they write to each other while a node is paused. Their nodes' shared
# memory must grow by less than the slack of 96 MiB. With CONTROL=1 each has one lane.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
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
  const int me = ferry_rank(), ranks = ferry_size(), is_first = me % (ranks / 24) == 0;
  if (me == 0 && system("cd /sys/fs/cgroup && echo $((700 << 20)) | tee memory.current >memory/memory.usage_in_bytes")) return 2;
  PATIENTLY(ferry_barrier());
  ferry_segment more;
  if (ferry_alloc(me == 0 ? 32 << 20 : 0, NULL, &more) != FERRY_ERR_NO_MEMORY && me == 0) dprintf(1, "DEFECT: it has fitted\n");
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
compile test
in_control_group $((1 << 30))
FERRY_LANES=$((CONTROL ? 1 : 8)) FERRY_TIMEOUT=1s FERRY_LEASE=10min FERRY_EXPEL=1h \
  timeout 200 ferry run --nodes 24 --ranks-per-node 8 -- ./test >log 2>&1
! grep -q DEFECT log || fail "the nodes have outgrown the slack"
grep RIGHT log || broken "the job failed"
