#!/bin/bash
# Copies go back to node 1 on a slow link, and an allocation fits only once they have. That of a group without a rank on a node
# that sends them gives FERRY_ERR_NO_MEMORY meanwhile. Here a drain has taken them away; a slow node's copies go back by the same rule.
# With CONTROL=1 the group has all ranks, and waits.
# Cause: a rank sees the progress only of the copies that its own node sends. See journal/bugs/group_allocation_misses_slow_moves.md.
# It takes moves that last for over FERRY_TIMEOUT.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char bytes[4 << 20];
static void await(const char* step) {
  dprintf(1, "awaits %s\n", step);
  while (access(step, F_OK)) usleep(20000);
}
int main(void) {
  if (ferry_init()) return 2;
  await("drain");
  for (size_t i = 0; i < sizeof bytes; ++i) bytes[i] = random();
  ferry_address own = {.rank = ferry_rank()};
  if (ferry_alloc(sizeof bytes, NULL, &own.segment)) return 2;
  while (ferry_put(own, bytes, sizeof bytes, NULL)) continue;
  while (ferry_barrier() == FERRY_ERR_TIMEOUT) continue;
  await("return");
  const int group[] = {1, 0, 2}, members = *getenv("CONTROL") == '1' ? 3 : 1;
  if (ferry_rank() != 1 && members == 1) pause();
  for (;;) {
    const ferry_status status = ferry_alloc_group(group, members, ferry_rank() == 1 ? 10 << 20 : 0, NULL, &own.segment);
    dprintf(1, "the allocation gave %s\n", ferry_status_name(status));
    if (status == FERRY_OK) pause();
  }
}
END
compile test
FERRY_MEMORY=20MiB FERRY_TIMEOUT=1s FERRY_LEASE=2s FERRY_EXPEL=10min FERRY_SHED=off \
  ferry run --job job --machine 0 --machines 1 --meet-in folder --interface lo --nodes 3 -- ./test &>log </dev/null &
await 60 'grep -sc "awaits drain" log | grep -qx 3' && ferry drain job 1 && touch drain || broken "node 1 was not drained"
await 60 'grep -c "awaits return" log | grep -qx 3' || broken "the first segment was refused"
ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 4mbit burst 64k latency 50ms || exit 77
ferry drain job 1 --undo --no-wait && touch return || broken "the drain was not undone"
await 100 'grep -q "the allocation gave" log' || broken "the allocation does not return"
tc qdisc del dev lo root
await 60 'grep -q "gave FERRY_OK" log' || broken "the allocation never fits"
! grep -q 'gave FERRY_ERR_NO_MEMORY' log || fail "the allocation has not waited for the copies"
