#!/bin/bash
# Node 1 is slow, and still mirrors the shard of node 0, which nobody writes to. A drain of node 0 makes node 1 the primary, so the
# new copy crosses the slow link, and all calls on that shard do. A machine that has been warned leaves as late.
# With CONTROL=1 node 3 is drained, which shares no shard with node 1.
# Cause: View::fitness_to_lead ranks a vacating node below a slow one. The slow copy could be replaced first, from the
# quick holder. See journal/eviction-histories.md.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char bytes[32 << 20];
int main(void) {
  if (ferry_init()) return 2;
  for (size_t i = 0; i < sizeof bytes; ++i) bytes[i] = random();
  ferry_address to = {.rank = ferry_rank()};
  if (ferry_alloc(sizeof bytes, NULL, &to.segment) || ferry_put(to, bytes, sizeof bytes, NULL) || ferry_barrier()) return 2;
  dprintf(1, "at work\n");
  for (;; usleep(10000)) {
    for (to.rank = 1; to.rank < ferry_size(); ++to.rank) ferry_put(to, bytes, 64 << 10, NULL);
    ferry_fence();
  }
}
END
compile test
machines 6
for m in {0..5}; do
  FERRY_MIRROR_WIDTH=1 FERRY_LOG=info FERRY_TIMEOUT=1min ip netns exec "m$m" \
    ferry run --job job --machine "$m" --machines 6 --meet-in folder --interface eth0 --nodes 1 -- ./test &>"log$m" </dev/null &
done
await 90 'cat log? | grep -c "at work" | grep -qx 6' || broken "the job has not begun"
slow=(root tbf rate 6mbit burst 64k latency 100ms)
tc qdisc add dev port1 "${slow[@]}" && tc -n m1 qdisc add dev eth0 "${slow[@]}" || exit 77
ip netns exec m5 timeout 60 bash -c 'until ferry status job | grep -q "node 1 is slow"; do :; done' || broken "node 1 is not called slow"
ip netns exec m5 timeout 30 ferry drain job $((CONTROL ? 3 : 0)) && exit
ip netns exec m5 ferry status job | tee log.status | grep -q "rank 0: moved from node 0 to node 1" || broken "the drain has failed"
fail "the drain has handed a shard to the slow node, and has not ended within 30 s"
