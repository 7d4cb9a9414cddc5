#!/bin/bash
# A repair takes the start of a watched task's FERRY_TIMEOUT, and has ended when that is over. The task's get has had no answer, though no node
# counts as silent. It goes on waiting. With CONTROL=1 the repair lasts.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }' || exit 77
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char bytes[1 << 16];

static void let_repair_end(int number) { symlink(".", "waiting"); }

int main(void) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_segment mirrored, plain;
  ferry_tasks pool;
  int64_t task;
  if (ferry_init() || ferry_alloc(sizeof bytes, NULL, &mirrored) || ferry_alloc(8, &once, &plain)) return 2;
  for (size_t i = 0; i < sizeof bytes; ++i) bytes[i] = rand();
  ferry_put((ferry_address){mirrored, ferry_rank(), 0}, bytes, sizeof bytes, NULL);
  if (ferry_tasks_begin(1, NULL, 0, &pool)) return 2;
  if (ferry_rank() != 0) dprintf(1, "agent %d is %d\n", ferry_rank(), getpgrp());  // It leads the node's process group.
  while (ferry_rank() != 0 && access("over", F_OK)) usleep(10000);
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    for (dprintf(1, "in the task\n"); !ferry_rank_dead(1);) usleep(10000);
    for (dprintf(1, "rank 1 is dead\n"); access("paused", F_OK);) usleep(10000);
    signal(SIGALRM, let_repair_end), ualarm(500000, 0);
    ferry_get(bytes, (ferry_address){plain, 5, 0}, 8, NULL);
    fclose(fopen("over", "w"));
  }
  dprintf(1, "the pool gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
C
compile test
ip link set lo mtu 1500
FERRY_TIMEOUT=8s FERRY_LEASE=10min FERRY_EXPEL=1h FERRY_MIRROR_WIDTH=1 timeout -s KILL 200 ferry run --nodes 6 --survive -- ./test &>log </dev/null &
await 60 "grep -qs 'in the task' log && grep -c ^agent log | grep -qx 5" || broken "the job did not start"
victim=$(sed -n 's/^agent 1 is //p' log) target=$(sed -n 's/^agent 5 is //p' log)
nft add rule ip t c meta length gt 1400 drop
kill -KILL -- "-$victim"
await 60 "grep -q 'rank 1 is dead' log" || broken "the death goes unnoticed"
kill -STOP "$target"
await 30 "! grep -h ^State /proc/$target/task/*/status | grep -qv stopped" || broken "the agent did not stop"
touch paused
await 30 '[ -e waiting ]' || broken "the get was not made"
((CONTROL)) || nft flush chain ip t c
await 60 '[ -e over ] || grep -q "still waits: ferry_get" log' || broken "the get has not timed out"
kill -CONT "$target"
nft flush chain ip t c
wait
grep -q '^the pool gave' log || broken "the job did not finish"
grep -q '^the pool gave FERRY_ERR_RANKS_FAILED' log || fail "the end of a repair has failed the pool"
