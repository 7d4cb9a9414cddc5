#!/bin/bash
# Soon after an outage of the network, one holder of sealed memory is paused. A get waits for the failover, instead of
# asking the other holder. Breaks model.md: such a get "does not wait for a lease".
# Cause, by reading: usual_wait_ in core/lane/sealed_gets.cpp takes the gets that sat out the outage for usual ones.
# Fix: leave those out of the mean. With the argument `control`, there is no outage.
[ -n "$IN_NAMESPACE" ] || { unshare -n true || exit 2; IN_NAMESPACE=1 exec unshare -n "$0" "$@"; }
ip link set lo up || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t groups[4] = {0}, value;
  ferry_request requests[16];
  static int64_t words[16];
  if (ferry_init() || ferry_alloc(8 << 20, NULL, &s) || ferry_seal(s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 4, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    sleep(1);
    if (argc == 1 && system("nft 'table ip cut { chain in { type filter hook input priority 0; drop; }; }'")) return 2;
    for (int i = 0; i < 16; ++i) ferry_get(&words[i], (ferry_address){s, 1, i << 16}, 8, &requests[i]);
    if (argc == 1 && system("sleep 4; nft delete table ip cut")) return 2;
    for (int i = 0; i < 16; ++i)
      if (ferry_wait(&requests[i])) return 2;
    kill(-groups[1], SIGSTOP);
    const time_t began = time(NULL);
    for (int i = 16; i < 32; ++i) ferry_get(&value, (ferry_address){s, 1, i << 16}, 8, NULL);
    const int took = time(NULL) - began;
    dprintf(1, "%s: the gets took %d s\n", took > 2 ? "DEFECT" : "RIGHT", took);
    kill(-groups[1], SIGCONT);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_MIRROR_WIDTH=1 FERRY_LEASE=8s timeout -s KILL 28 ferry run --nodes 4 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
