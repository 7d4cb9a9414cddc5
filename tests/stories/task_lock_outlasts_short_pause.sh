#!/bin/bash
# FERRY_TIMEOUT is set. A watched task has waited for a held mutex for most of that time, when the mutex's node is paused
# for half a timeout. The pool does not fail for that. With CONTROL=1 there is no pause.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_segment s;
  ferry_tasks pool;
  int64_t task;
  pid_t node = getpgrp();  // A node is a process group.
  if (ferry_init() || ferry_alloc(8, &once, &s)) return 2;
  const ferry_address mutex = {s, 1, 0};
  if (ferry_rank() == 1 && ferry_lock(mutex)) return 2;
  if (ferry_broadcast(&node, sizeof node, 1) || ferry_tasks_begin(1, NULL, 0, &pool)) return 2;
  if (ferry_rank() == 1) {
    while (access("over", F_OK)) usleep(10000);
    ferry_unlock(mutex);
  }
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    if (fork() == 0) {
      sleep(7), kill(-node, argv[1][0] == '0' ? SIGSTOP : 0), sleep(5), kill(-node, SIGCONT);
      fclose(fopen("over", "w")), _exit(0);
    }
    ferry_lock(mutex), ferry_unlock(mutex);
  }
  dprintf(1, "the pool gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  ferry_finalize();
}
C
compile test
FERRY_TIMEOUT=10s FERRY_EXPEL=10min timeout -s KILL 90 ferry run --nodes 2 --survive -- ./test "$CONTROL" >log 2>&1 </dev/null
grep -q '^the pool gave' log || broken "the job did not finish"
grep -q '^the pool gave FERRY_OK' log || fail "a short pause has failed the pool"
