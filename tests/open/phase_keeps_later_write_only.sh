#!/bin/bash
# K26. In a phase a rank adds twice to one target, and its node crashes before a flush. The second accumulate counts,
# and the first does not. Breaks "One rank's writes to one target apply in the order issued". The failure is reported.
# Cause: an accumulate to a hot block goes to the node's partial sums, and overtakes those on their way to the target.
# Fix: none that is cheap, since each would have to wait for the rank's earlier writes. With the argument `control`, no
# block is hot.
[ -n "$IN_NAMESPACE" ] || { unshare -n true || exit 2; IN_NAMESPACE=1 exec unshare -n "$0" "$@"; }
ip link set lo up || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  static int64_t block[8192], first, second, one = 1;
  if (ferry_init() || ferry_alloc(2 * sizeof block, NULL, &s) || ferry_accumulate_begin(s)) return 2;
  const ferry_address cold = {s, 3, 0}, hot = {s, 3, sizeof block};
  if (ferry_rank() == 1) {
    for (int term = 0; term < 64 && argc == 1; ++term)
      if (ferry_accumulate(hot, block, sizeof block, FERRY_INT64, NULL, NULL) || ferry_fence()) return 2;
    memset(block, 'A', sizeof block); /* The network drops this one. */
    if (ferry_accumulate(cold, block, 1024, FERRY_INT64, NULL, NULL)) return 2;
    if (ferry_accumulate(hot, &one, 8, FERRY_INT64, NULL, NULL)) return 2;
    sleep(1), kill(0, SIGKILL); /* A node is a process group. */
  }
  if (ferry_accumulate_end(s) != FERRY_ERR_RANKS_FAILED) return 2;
  if (ferry_get(&first, cold, 8, NULL) || ferry_get(&second, hot, 8, NULL)) return 2;
  dprintf(1, "%s: the first accumulate counted %d times, the second %d\n", second && !first ? "DEFECT" : "RIGHT",
          first != 0, second != 0);
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
nft 'table ip cut { chain in { type filter hook input priority 0; @th,1920,32 0x41414141 drop; }; }' || exit 2
FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=2s timeout -s KILL 40 ferry run --nodes 4 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
