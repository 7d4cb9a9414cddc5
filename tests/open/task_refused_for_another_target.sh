#!/bin/bash
# A task has added to a node that is paused. Some hundred accumulates later, one into the rank's own memory gives
# FERRY_ERR_UNREACHABLE, though both of its holders are healthy. Errors are for unreachable targets.
# Cause: Attempt::move_window waits for all of the rank's earlier writes, whatever their targets.
# Fix: do without partial sums until the window can move. With the argument `control`, the task adds only to its own
# rank.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_tasks pool;
  ferry_status status = FERRY_OK;
  int64_t groups[4] = {0}, task;
  if (ferry_init() || ferry_alloc(1 << 20, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 4, FERRY_INT64, FERRY_SUM) || ferry_tasks_begin(1, &s, 1, &pool)) return 2;
  if (ferry_rank() == 0) {
    if (ferry_tasks_next(pool, &task)) return 2;
    sleep(1), kill(-groups[2], SIGSTOP), sleep(1);
    for (int i = 0; i < 1000 && !status; ++i)
      status = ferry_accumulate((ferry_address){s, i == 0 && argc == 1 ? 2 : 0, 0}, &task, 8, FERRY_INT64, NULL, NULL);
    dprintf(1, "%s: adding to the rank's own memory gave %s\n", status ? "DEFECT" : "RIGHT", ferry_status_name(status));
    kill(-groups[2], SIGCONT);
  }
  while (ferry_tasks_end(pool) == FERRY_ERR_TIMEOUT) continue;
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_MIRROR_WIDTH=1 FERRY_LEASE=10s FERRY_TIMEOUT=3s timeout -s KILL 28 ferry run --nodes 4 -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
