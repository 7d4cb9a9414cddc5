#!/bin/bash
# Six nodes share a control group of 1 GiB that has 24 MiB left. One is paused, and a rank puts to everybody's mirrored memory. Its large
# gets from the unmirrored memory of a healthy node are then refused, until the pause ends. The job is only shown a control group.
# Cause: the stuck puts hold the rank's few bounce buffers, and it takes no more of them once half of the machine's slack is gone.
# Fix: none is known that could not overfill the machine. With the argument `control`, the group has 94 MiB left.
unshare --mount true || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define PATIENTLY(call) for (ferry_status status; (status = (call)) != FERRY_OK;) if (status != FERRY_ERR_TIMEOUT) return 2
static char data[256 << 10];
int main(void) {
  ferry_segment mirrored, unmirrored;
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  if (ferry_init() || ferry_alloc(sizeof data, NULL, &mirrored) || ferry_alloc(sizeof data, &once, &unmirrored)) return 2;
  int64_t agent = ferry_rank() == 4 ? getpgrp() : 0;
  PATIENTLY(ferry_allreduce(&agent, 1, FERRY_INT64, FERRY_SUM));
  if (ferry_rank() == 0) {
    if (system("cd /sys/fs/cgroup && echo $((USED << 20)) | tee memory.current >memory/memory.usage_in_bytes")) return 2;
    kill(agent, SIGSTOP);
    for (int rank = 4; rank < ferry_size(); ++rank)
      for (int i = 0; i < 8 && ferry_put((ferry_address){mirrored, rank, 0}, data, sizeof data, NULL) == FERRY_OK;) ++i;
    ferry_status got = FERRY_ERR_UNREACHABLE;
    for (int i = 0; i < 20 && got != FERRY_OK; ++i) got = ferry_get(data, (ferry_address){unmirrored, 8, 0}, sizeof data, NULL);
    dprintf(1, "%s: %s\n", got == FERRY_OK ? "RIGHT" : got == FERRY_ERR_UNREACHABLE ? "DEFECT" : "ODD", got ? ferry_last_error() : "got it");
    kill(agent, SIGCONT);
    PATIENTLY(ferry_fence());
  }
  PATIENTLY(ferry_barrier());
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
[ -z "${1:-}" ] && used=1000 || used=930
USED=$used FERRY_TIMEOUT=200ms FERRY_LEASE=10min FERRY_EXPEL=1h unshare --mount sh -c 'mount -t tmpfs none /sys/fs/cgroup &&
  mkdir /sys/fs/cgroup/memory && echo $((1 << 30)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes && exec "$@"' - \
  timeout 60 ferry run --nodes 6 --ranks-per-node 4 -- ./test >log 2>&1
grep -m1 DEFECT log && exit 1
grep -m1 RIGHT log && exit 0
cat log; exit 2
