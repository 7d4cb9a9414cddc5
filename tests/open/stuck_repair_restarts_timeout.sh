#!/bin/bash
# Every link loses its large packets, so a get waits. After 4 s its target dies. The repair can never end, and yet the get
# then waits for another whole timeout of 5 s. Breaks "An operation on a node that does not answer ends with an error in a set time".
# Cause: a repair that advances restarts the clock, and blocks of zeros travel as small messages.
# Fix: none that is safe is known; see the journal. With the argument `control`, nobody dies.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
enum { kBytes = 1 << 20 };
static char bytes[kBytes];
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
int main(int argc, char** argv) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(kBytes, NULL, &s)) return 2;
  for (int i = kBytes / 2; i < kBytes; ++i) bytes[i] = rand();
  if (ferry_put((ferry_address){s, ferry_rank(), 0}, bytes, kBytes, NULL) || ferry_barrier()) return 2;
  if (ferry_rank() == 1 && argc == 1) usleep(4500000), kill(0, SIGKILL); /* A node is a process group. */
  if (ferry_rank() != 4) return sleep(30); /* The node of rank 4 has no part in a repair. */
  if (system("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c meta length > 1400 drop'"))
    return 2;
  sleep(1);
  const double began = now();
  const ferry_status status = ferry_get(bytes, (ferry_address){s, 1, 0}, kBytes, NULL);
  const double took = now() - began;
  if (status) dprintf(1, "%s: the get gave %s after %.1f s\n", took > 7.5 ? "DEFECT" : "RIGHT", ferry_status_name(status), took);
  return system("touch over");
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_TIMEOUT=5s FERRY_LEASE=8s FERRY_MIRROR_WIDTH=1 timeout -s KILL 28 unshare --net --mount --pid --fork --mount-proc --kill-child sh -c '
  mount -t tmpfs shm /dev/shm && ip link set lo up mtu 1500 || exit
  ferry run --nodes 5 --ranks-per-node 1 --survive -- ./test "$@" &
  until [ -e over ]; do sleep 0.1; done' sh "$@" >log 2>&1
grep -m1 DEFECT log && exit 1
grep -m1 RIGHT log && exit 0
cat log; exit 2
