#!/bin/bash
# A node is cut off, and the network says so at once, with "host unreachable". The other agents then use a fifth of a
# core or more, though the job does nothing. Breaks the rule against an agent that "burns cores while it spins".
# Cause: epoll keeps reporting EPOLLERR for a connection that is being dialled, while recv gives EAGAIN. Links::on_ready
# (net/links.cpp) takes that for "not yet". Other kernels may not do so.
# Fix: drop a connection at EPOLLERR. With the argument `control`, the network drops the packets in silence.
[ -n "$IN_NAMESPACE" ] || { unshare -n true || exit 2; IN_NAMESPACE=1 exec unshare -n "$0" "$@"; }
ip link set lo up || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  ferry_counters before = {sizeof before}, after = {sizeof after};
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  if (ferry_rank() == 0) {
    if (sleep(1) || system("nft -f cut")) return 2;
    sleep(3), ferry_node_counters(&before), sleep(5), ferry_node_counters(&after);
    const int percent = (after.agent_cpu_ns - before.agent_cpu_ns) / 50000000;
    dprintf(1, "%s: the agent used %d%% of a core\n", percent > 5 ? "DEFECT" : "RIGHT", percent);
    if (system("nft delete table ip cut")) return 2;
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
verdict=$([ $# = 0 ] && echo "reject with icmp type host-unreachable" || echo drop)
echo "table ip cut { chain in { type filter hook input priority 0;
  th dport 7001 $verdict; th sport 7001 drop; }; }" >cut
timeout -s KILL 28 ferry run --nodes 3 --port 7000 -- ./test >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
