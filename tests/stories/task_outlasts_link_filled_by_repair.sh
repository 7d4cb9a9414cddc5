#!/bin/bash
# FERRY_TIMEOUT is set. A node dies, and while the repair lasts, large packets take more than a timeout, as on a link that
# it fills. A watched task's get of healthy memory waits that out. With CONTROL=1 no packet is held up.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }' || exit 77
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char bytes[1 << 18];

int main(int argc, char** argv) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_segment mirrored, plain;
  ferry_tasks pool;
  int64_t task;
  pid_t node = getpgrp();  // A node is a process group.
  if (ferry_init() || ferry_alloc(sizeof bytes, NULL, &mirrored) || ferry_alloc(sizeof bytes, &once, &plain)) return 2;
  for (size_t i = 0; i < sizeof bytes; ++i) bytes[i] = rand();
  ferry_put((ferry_address){mirrored, ferry_rank(), 0}, bytes, sizeof bytes, NULL);
  ferry_put((ferry_address){plain, ferry_rank(), 0}, bytes, sizeof bytes, NULL);
  while (ferry_broadcast(&node, sizeof node, 1) == FERRY_ERR_TIMEOUT) continue;
  if (ferry_tasks_begin(1, NULL, 0, &pool)) return 2;
  while (ferry_rank() != 0 && access("over", F_OK)) usleep(10000);
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    if (argv[1][0] == '0' && system("nft add rule ip t c meta length gt 1400 drop")) return 2;
    kill(-node, SIGKILL);
    while (!ferry_rank_dead(1)) usleep(10000);
    ferry_get(bytes, (ferry_address){plain, 2, 0}, sizeof bytes, NULL);
    fclose(fopen("over", "w"));
  }
  dprintf(1, "the pool gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
C
compile test
ip link set lo mtu 1500
FERRY_TIMEOUT=4s FERRY_LEASE=30s timeout -s KILL 100 ferry run --nodes 3 --survive -- ./test "$CONTROL" >log 2>&1 </dev/null &
await 80 '[ -e over ] || grep -q "still waits: ferry_get" log' || broken "the get was not made"
nft flush chain ip t c
wait
grep -q '^the pool gave' log || broken "the job did not finish"
grep -q '^the pool gave FERRY_ERR_RANKS_FAILED' log || fail "one crash has failed the pool"
