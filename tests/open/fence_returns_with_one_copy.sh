#!/bin/bash
# One node of two has crashed. A fence then returns, with the warning FERRY_ERR_UNPROTECTED, though its data has one
# copy. The same goes for nodes without room for a mirror. Breaks, to the letter,
# "Before a fence returns, fenced data is mirrored on a buddy node".
# Cause: there is nowhere to put a second copy.
# Fix: none but to wait for a new node, or to write to disk. With the argument `control`, there are three nodes.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  int64_t value = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  if (ferry_rank() == 1) sleep(1), kill(0, SIGKILL); /* A node is a process group. */
  if (ferry_barrier() != FERRY_ERR_RANKS_FAILED || ferry_put((ferry_address){s, 0, 0}, &value, 8, NULL)) return 2;
  const ferry_status status = ferry_fence();
  dprintf(1, "%s: the fence gave %s\n", status == FERRY_ERR_UNPROTECTED ? "DEFECT" : "RIGHT",
          ferry_status_name(status));
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
timeout -s KILL 28 ferry run --nodes $((2 + $#)) --survive -- ./test >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
