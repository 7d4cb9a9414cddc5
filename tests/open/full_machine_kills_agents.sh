#!/bin/bash
# Nodes 1 and 2 hold rank 1's memory, and their ranks are killed, as a kernel without memory would begin. That frees none of the segment,
# and leaves each agent ahead of a smaller, unrelated process among the kernel's victims. If both go, fenced data is lost.
# No machine is filled and no agent is killed. The script only reads the figures by which the kernel would choose.
# Cause: an agent is large, and has the oom_score_adj of any process. It takes privilege to lower that.
# Fix: lower it where that is allowed. With the argument `control`, the unrelated process has raised its own.
dir=$(mktemp -d); cd "$dir" || exit 2
trap 'touch done; kill $stranger; wait; rm -rf "$dir"' EXIT
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  int64_t agents[3] = {0};
  if (ferry_init() || ferry_alloc(ferry_rank() == 1 ? 64 << 20 : 0, NULL, &s)) return 2;
  agents[ferry_rank()] = getpgrp(); /* An agent leads the process group of its node. */
  if (ferry_allreduce(agents, 3, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() != 0) raise(SIGKILL);
  if (ferry_barrier() != FERRY_ERR_RANKS_FAILED) return 2;
  dprintf(1, "agents %ld %ld\n", (long)agents[1], (long)agents[2]);
  while (access("done", F_OK) != 0) usleep(50000);
  ferry_finalize();
}
END
sleep 120 & stranger=$!
[ -z "${1:-}" ] || echo 1000 >/proc/$stranger/oom_score_adj || exit 2
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_MIRROR_WIDTH=1 timeout 100 ferry run --nodes 3 --survive -- ./test &>log &
timeout 60 sh -c 'until grep -qs "^agents" log; do sleep 0.05; done' || { cat log; exit 2; }

# In KiB: what the process has in memory, and a thousandth of the machine for each point of its oom_score_adj.
badness() {
  awk '/^MemTotal/ {total = $2} /^VmRSS/ {used = $2} FILENAME ~ /adj/ {adj = $1} END {printf "%.0f", used + adj * total / 1000}' \
    /proc/meminfo /proc/$1/status /proc/$1/oom_score_adj
}
of_stranger=$(badness $stranger) || exit 2
for agent in $(sed -n 's/^agents //p' log); do
  of_agent=$(badness $agent) || exit 2
  echo "$(</proc/$agent/comm) has oom_score_adj $(</proc/$agent/oom_score_adj) and counts as $of_agent KiB, the stranger as $of_stranger"
  [ "$of_agent" -gt "$of_stranger" ] || exit 0
done
exit 1
