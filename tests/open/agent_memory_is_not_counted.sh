#!/bin/bash
# K38's rest. Without FERRY_MEMORY, segments may fill a control group but for a thirty-second and 64 MiB. Here the job is shown a group
# of 1 GiB, so that leaves 96 MiB. Ranks write to a node whose mirror is paused, and its agent alone takes more than that. In a group
# that is really full the kernel then kills, and the agent is a likely victim.
# Cause: the agent's queues shrink with ulimits and FERRY_MEMORY (NodeFile::room_for_queues), but not with that slack.
# Fix: fit them into each node's share of the slack. With the argument `control`, nothing is written.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  static char data[1 << 18];
  int64_t groups[6] = {0};
  long kib = 0;
  if (ferry_init() || ferry_alloc(ferry_rank() < 8 ? sizeof data : 0, NULL, &s)) return 2;
  groups[ferry_rank() / 8] = getpgrp(); /* A node is a process group, which its agent leads. */
  if (ferry_allreduce(groups, 6, FERRY_INT64, FERRY_MAX)) return 2;
  sleep(1);
  if (ferry_rank() == 0) {
    kill(-groups[1], SIGSTOP), sleep(5);
    sprintf(data, "grep RssAnon /proc/%d/status", (int)groups[0]);
    if (fscanf(popen(data, "r"), "%*s %ld", &kib) == 1)
      dprintf(1, "%s: the agent has %ld MiB of private memory\n", kib > 96 << 10 ? "DEFECT" : "RIGHT", kib >> 10);
    kill(-groups[1], SIGCONT);
  }
  if (ferry_rank() >= 16 && argc == 1 && !sleep(1))
    for (int i = 0; i < 32; ++i) memset(data, i + 1, sizeof data),
      ferry_put((ferry_address){s, (ferry_rank() + i) % 8, 0}, data, sizeof data, NULL);
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
# The limit is only shown, in a mount namespace of its own, in the files of both versions of control groups.
mkdir -p groups/memory && echo $((1 << 30)) | tee groups/memory.max >groups/memory/memory.limit_in_bytes || exit 2
FERRY_MIRROR_WIDTH=1 FERRY_LEASE=10s timeout -s KILL 28 unshare --mount sh -c \
  'mount --bind groups /sys/fs/cgroup && exec ferry run --nodes 6 --ranks-per-node 8 -- ./test "$@"' sh "$@" >log 2>&1
grep -h -m1 DEFECT log && exit 1
grep -h -m1 RIGHT log && exit 0
cat log; exit 2
