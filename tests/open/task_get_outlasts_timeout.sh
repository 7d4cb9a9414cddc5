#!/bin/bash
# A task gets unmirrored memory of a node that is paused for 10 s. It waits for the whole pause, with no error, though
# FERRY_TIMEOUT is 1 s. With CONTROL=1 its rank is unwatched.
# Cause: the calls of a watched task repeat themselves for FERRY_GIVE_UP, since its loop need not look at their statuses.
# A fix: none is known that also lets such a loop outlast a pause.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'EOF'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static pid_t paused;
static void wake(int unused) { kill(-paused, SIGCONT); }
int main(void) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_segment s;
  ferry_tasks pool;
  int64_t task, word;
  paused = getpgrp();
  if (ferry_init() || ferry_alloc(sizeof word, &once, &s) || ferry_broadcast(&paused, sizeof paused, 1)) return 2;
  if (ferry_tasks_begin(1, NULL, 0, &pool)) return 2;
  if (atoi(getenv("CONTROL"))) ferry_tasks_unwatch(pool);
  while (ferry_rank() == 0 && ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    kill(-paused, SIGSTOP), sleep(1);
    signal(SIGALRM, wake), alarm(9);
    dprintf(1, "the get gave %s\n", ferry_status_name(ferry_get(&word, (ferry_address){s, 1, 0}, sizeof word, NULL)));
    alarm(0), wake(0);
  }
  while (ferry_tasks_end(pool) == FERRY_ERR_TIMEOUT) continue;
  ferry_finalize();
}
EOF
compile test
FERRY_TIMEOUT=1s timeout -s KILL 100 ferry run --nodes 2 --survive -- ./test >log 2>&1
! grep -q 'gave FERRY_OK' log || fail "the get waited for the whole pause"
grep -q 'gave FERRY_ERR_UNREACHABLE' log || broken "the get gave no answer"
