#!/bin/bash
# K32. Rank 0's mirror is being drained. The view store hangs with the move proposed, and the node with the third copy
# is paused. The memory then takes no write until the store is back, though its primary and its mirror are healthy.
# Breaks model.md: "Healthy memory carries on".
# Cause: the primary cannot tell whether the move has been recorded, so it confirms nothing without the third copy.
# Fix: none; journal/bugs has the argument. With the argument `control`, nothing is drained.
[ -n "$IN_NAMESPACE" ] || { unshare -n true || exit 2; IN_NAMESPACE=1 exec unshare -n "$0" "$@"; }
ip link set lo up || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static const char* kAwaitProposal = "timeout 10 sh -c 'until nft list ruleset | grep -q packets.[1-9]; do :; done'";
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_status status;
  int64_t groups[4] = {0}, value = 42;
  char drain[99];
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  const ferry_address at = {s, 0, 0}; /* On nodes 0 and 1, and its third copy on node 2. */
  groups[ferry_rank()] = getpgrp();   /* A node is a process group. */
  if (ferry_put(at, &value, 8, NULL) || ferry_allreduce(groups, 4, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    sprintf(drain, "ferry drain local-%d 1 --no-wait", (int)getppid()), sleep(1);
    if (argc == 1 && (system(drain) || system(kAwaitProposal))) return 2;
    kill(getppid(), SIGSTOP), kill(-groups[2], SIGSTOP);
    status = ferry_fetch_add(at, FERRY_INT64, 1, NULL, NULL);
    dprintf(1, "%s: an atomic on the rank's own memory gave %s\n", status ? "DEFECT" : "RIGHT",
            ferry_status_name(status));
    kill(getppid(), SIGCONT), kill(-groups[2], SIGCONT), system("nft delete table ip hang");
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
# Drops the log's message that carries a `move` by node 0: its kind is at byte 16, after a TCP header of 32 bytes.
nft 'table ip hang { chain in { type filter hook input priority 0;
  @th,256,64 0 @th,384,64 0x0600000000000000 counter drop; }; }' || exit 2
FERRY_MIRROR_WIDTH=1 FERRY_TIMEOUT=5s timeout -s KILL 28 ferry run --nodes 4 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
