#!/bin/bash
# One of three machines, of eight nodes each, stops receiving large packets. In about one job of fifteen, one of its nodes is
# still in the job after nearly three times FERRY_EXPEL, and collectives wait for it. The cause is not known.
# With CONTROL=1 the same ranks are in one node a machine.
# It has been seen on machines that were short of cores.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
machines 3
cat >blocks.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  static char block[16384];
  ferry_segment blocks;
  if (ferry_init() || ferry_alloc(sizeof block, NULL, &blocks)) return 2;
  dprintf(1, "ready\n");
  for (int turn = 0, failed = 0; failed < 8; ++turn, usleep(100000)) {
    ferry_put((ferry_address){blocks, ferry_rank(), 0}, block, sizeof block, NULL);
    ferry_get(block, (ferry_address){blocks, (ferry_rank() + turn) % ferry_size(), 0}, sizeof block, NULL);
    ferry_status status;
    do status = ferry_barrier();
    while (status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_UNREACHABLE);
    if (status == FERRY_ERR_EXPELLED) return 1;
    failed = 0;
    for (int rank = 0; rank < ferry_size(); ++rank) failed += ferry_rank_failed(rank);
  }
  dprintf(1, "gone on\n");
  ferry_finalize();
}
C
compile blocks
for m in 0 1 2; do
  ip netns exec m$m ferry run --survive --job job --meet-in folder --interface eth0 --machines 3 --machine $m \
    --nodes $((CONTROL ? 1 : 8)) --ranks-per-node $((CONTROL ? 8 : 1)) -- ./blocks &>log$m &
done
await 100 'grep -qs ready log0' || broken "the job did not start"
ip netns exec m1 nft 'add table ip mtu; add chain ip mtu in { type filter hook input priority 0; };
  add rule ip mtu in iifname eth0 ip length > 1400 drop' || broken "there is no filter"
await 85 'grep -qs "gone on" log0' || fail "the healthy machines still wait"
