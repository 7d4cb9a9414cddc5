#!/bin/bash
# K27's rest. Node 2 loses the view store, and before it knows that, it is made the mirror of a healthy node's memory.
# Gets of that memory time out until node 2 counts as cut off, after 67 s, though node 3 could be the mirror. Breaks
# model.md: "Healthy memory carries on".
# Cause: only the new mirror can record the end of a repair, and nobody replaces one that does not.
# Fix: let the primary choose again. With the argument `control`, node 2 keeps the store.
[ -n "$IN_NAMESPACE" ] || { unshare -n true || exit 2; IN_NAMESPACE=1 exec unshare -n "$0" "$@"; }
ip link set lo up || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t groups[4] = {0}, value;
  char cut[400];
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group, which its agent leads. */
  if (ferry_allreduce(groups, 4, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    sprintf(cut, "bash cut.sh %d %d", (int)groups[2], (int)getppid()), sleep(1);
    if (argc == 1 && system(cut)) return 2;
    kill(-groups[1], SIGKILL), sleep(3);
    const ferry_status status = ferry_get(&value, (ferry_address){s, 0, 0}, 8, NULL);
    dprintf(1, "%s: a get of the rank's own memory gave %s\n", status ? "DEFECT" : "RIGHT", ferry_status_name(status));
    if (argc == 1 && system("nft delete table ip cut")) return 2;
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
cat >cut.sh <<'END'
# Drops the connection between agent $1 and launcher $2, and all new ones to that port.
for port in $(ss -Htlnp | awk -v p="pid=$2," 'index($0, p) {sub(/.*:/, "", $4); print $4}'); do
  from=$(ss -Htnp "dport = :$port" | awk -v p="pid=$1," 'index($0, p) {sub(/.*:/, "", $4); print $4}')
  [ -z "$from" ] || exec nft "table ip cut { chain in { type filter hook input priority 0;
    tcp sport $from drop; tcp dport $port tcp flags syn drop; }; }"
done
exit 1
END
FERRY_MIRROR_WIDTH=1 FERRY_TIMEOUT=6s timeout -s KILL 28 ferry run --nodes 4 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
