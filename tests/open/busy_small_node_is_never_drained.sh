#!/bin/bash
# Under a small FERRY_MEMORY, or a ulimit, a node cannot be drained for as long as ranks write to it as fast as they can.
# A warned machine may thus go before its memory has moved.
# Cause: Primary gives a third copy up once it is LaneLimits::third_copy_backlog behind, which is then a few MiB.
# Fix: have writers wait for a third copy that is advancing. With the argument `control`, FERRY_MEMORY is not set.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  static char data[1 << 18];
  ferry_segment s;
  if (ferry_init() || ferry_alloc(ferry_rank() == 4 ? 24 << 20 : 0, NULL, &s)) return 2;
  if (ferry_rank() == 0) {
    sleep(1), sprintf(data, "timeout 12 ferry drain local-%d 1", (int)getppid());
    const int status = WEXITSTATUS(system(data));
    if (status == 0 || status == 124) dprintf(1, status ? "DEFECT: not drained in 12 s\n" : "RIGHT: drained\n");
    return 1; /* This ends the job. */
  }
  for (long i = 0;; ++i) data[0] = i, ferry_put((ferry_address){s, 4, i % 96 << 18}, data, sizeof data, NULL);
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
[ $# = 0 ] && export FERRY_MEMORY=64MiB
timeout -s KILL 28 ferry run --nodes 4 --ranks-per-node 4 -- ./test >log 2>&1
grep -h -m1 DEFECT log && exit 1
grep -h -m1 RIGHT log && exit 0
cat log; exit 2
