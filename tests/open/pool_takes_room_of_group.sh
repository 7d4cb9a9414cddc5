#!/bin/bash
# K11's rest. Three nodes have room to mirror a group's segment again after one crash, but not while a pool is open. The
# memory then has one copy until the pool ends, which may be the whole run. Breaks "fenced data is mirrored on a buddy
# node".
# Cause: growth_that_spares_repairs (lib/tasks/ledger.cpp) does not count the segments of groups.
# Fix: ask the agents for the sizes of their shards. With the argument `control`, the segment is the whole job's.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s, output;
  ferry_tasks pool;
  ferry_status status;
  int64_t value = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &output)) return 2;
  const int me = ferry_rank();
  if (argc == 1 ? ferry_alloc_group(&me, 1, 4 << 20, NULL, &s) : ferry_alloc(4 << 20, NULL, &s)) return 2;
  if (ferry_barrier() || ferry_tasks_begin(1, &output, 1, &pool)) return 2;
  if (me == 2) sleep(1), kill(0, SIGKILL); /* A node is a process group. */
  sleep(4);
  if (ferry_put((ferry_address){s, me, 0}, &value, 8, NULL)) return 2;
  while ((status = ferry_fence()) == FERRY_ERR_TIMEOUT) continue;
  dprintf(1, "%s: after one crash a fence gave %s\n", status ? "DEFECT" : "RIGHT", ferry_status_name(status));
  sleep(2);
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_MEMORY=12400KiB FERRY_PHASE_NODES=8 timeout -s KILL 28 ferry run --nodes 3 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
