#!/bin/bash
# On a full machine two of eight nodes are paused, and a rank puts to everybody's mirrored memory. Its large get from the
# unmirrored memory of a healthy node is then refused, however often it tries. With CONTROL=1 only one node is paused.
# Cause: the rank keeps its last two bounce buffers for nodes that answer, and each silent mirror can take one of them.
# See journal/bugs/full_machine_blocks_healthy_nodes.md.
# shellcheck source=tests/support/full_group.sh
source "$(dirname "$0")/../support/full_group.sh"
in_own_namespaces "$@"
in_group_that_fills
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char data[256 << 10];
int main(void) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_segment mirrored, unmirrored;
  pid_t own = getpgrp(), nodes[8];  // A node is a process group.
  if (ferry_init() || ferry_alloc(sizeof data, NULL, &mirrored) || ferry_alloc(sizeof data, &once, &unmirrored) ||
      ferry_allgather(&own, nodes, sizeof own))
    return 2;
  if (ferry_rank() != 0) pause();
  if (system("./fill")) return 2;
  kill(-nodes[2], SIGSTOP);
  if (*getenv("CONTROL") != '1') kill(-nodes[4], SIGSTOP);
  const ferry_address targets[] = {{unmirrored, 2}, {unmirrored, 4}, {mirrored, 1}, {mirrored, 3}};
  for (int target = 0; target < 4; ++target)
    for (int i = 0; i < 8 && ferry_put(targets[target], data, sizeof data, NULL) == FERRY_OK;) ++i;
  ferry_status status = FERRY_ERR_UNREACHABLE;
  for (int tries = 0; tries < 10 && status != FERRY_OK; ++tries)
    status = ferry_get(data, (ferry_address){unmirrored, 7, 0}, sizeof data, NULL);
  dprintf(1, "the get gave %s\n", ferry_status_name(status));
  pause();
}
END
compile test
FERRY_MIRROR_WIDTH=1 FERRY_DIRECT_GETS=0 FERRY_TIMEOUT=500ms FERRY_LEASE=10min FERRY_EXPEL=1h ferry run --nodes 8 -- ./test &>log </dev/null &
await 200 'grep -qs "the get gave" log' || broken "the job did not get so far"
grep -q 'gave FERRY_OK' log || fail "a healthy node is out of reach"
