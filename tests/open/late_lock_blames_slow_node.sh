#!/bin/bash
# A lock has waited for 7 s of a FERRY_TIMEOUT of 8 s. Then the holder unlocks, while the mutex's agent is paused for 3 s. The lock
# gives FERRY_ERR_UNREACHABLE, though neither the hold nor the pause lasted a timeout. With CONTROL=1 that comes after 1 s.
# Cause: both count against one deadline. See journal/bugs/lock_blames_healthy_node.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void continue_agent(int number) { kill(getpgrp(), SIGCONT); }  // It leads the node's process group.

int main(void) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_segment s;
  if (ferry_init() || ferry_alloc(8, &once, &s)) return 2;
  const ferry_address mutex = {s, 1, 0};
  if ((ferry_rank() == 1 && ferry_lock(mutex)) || ferry_barrier()) return 2;
  if (ferry_rank() == 1) {
    sleep(atoi(getenv("CONTROL")) ? 1 : 7);
    signal(SIGALRM, continue_agent), kill(getpgrp(), SIGSTOP), alarm(3);
    ferry_unlock(mutex);
  } else {
    dprintf(1, "lock: %s\n", ferry_lock(mutex) ? ferry_last_error() : "taken");
  }
  ferry_finalize();
}
END
compile test
FERRY_TIMEOUT=8s FERRY_LEASE=1min FERRY_EXPEL=10min timeout -s KILL 200 ferry run --nodes 2 --survive -- ./test &>log </dev/null
grep -q '^lock: ' log || broken "the lock has not returned"
! grep -q '^lock: .*no answer' log || fail "the lock blamed a node that was silent for less than a timeout"
