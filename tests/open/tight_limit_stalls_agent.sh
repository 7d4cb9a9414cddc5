#!/bin/bash
# K38's rest. Under a ulimit -d of 1 MiB for each rank of a node, a job starts, but does not get going again after one
# pause. Breaks "Lack of memory gives FERRY_ERR_NO_MEMORY".
# Cause, by reading: bounce buffers keep 1 MiB a rank, and the agent's copies of what is in them need more than it has.
# Fix: refuse such a job at its start. With the argument `control`, there is no limit.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  static char data[256 << 10];
  int64_t groups[48] = {0};
  if (ferry_init() || ferry_alloc(sizeof data, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 48, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0 && fork() == 0)
    dprintf(1, "began\n"), kill(-groups[47], SIGSTOP), sleep(3), kill(-groups[47], SIGCONT), _exit(0);
  for (int i = 0; i < 48; ++i) ferry_put((ferry_address){s, (ferry_rank() + i) % 48, 0}, data, sizeof data, NULL);
  while (ferry_barrier() == FERRY_ERR_TIMEOUT) continue;
  if (ferry_rank() == 0) dprintf(1, "RIGHT: the job has ended\n");
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
([ $# = 0 ] && ulimit -d 16000
  timeout -s KILL 25 ferry run --nodes 3 --ranks-per-node 16 --survive -- ./test; true) &>log
grep RIGHT log && exit 0
grep -q began log || { cat log; exit 2; }
echo "DEFECT: the job did not outlast a pause of 3 s"; exit 1
