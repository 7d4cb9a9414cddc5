#!/bin/bash
# One node of two is paused for 7 s. A task's get waits for the whole pause, with no error, though FERRY_TIMEOUT is 1 s.
# In a second job both agents are stopped, and ferry_tasks_next gives its error only after a further FERRY_GIVE_UP, here 5 s.
# Breaks "Operations to an unreachable or paused target fail with an error within a set timeout".
# Cause: a task's gets wait for mirrored memory without limit, since a pool's loop need not look at their statuses.
# The pool's own calls wait longer, since the usual loop ends at their first error.
# Fix: none that keeps both promises. With the argument `control`, no pool is open, and the second job fences.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_tasks pool;
  ferry_status status = FERRY_OK;
  static int64_t groups[2], task, word;
  if (ferry_init() || ferry_alloc(sizeof word, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 2, FERRY_INT64, FERRY_SUM) || (argc == 1 && ferry_tasks_begin(1, NULL, 0, &pool))) return 2;
  if (ferry_rank() == 0 && getenv("OUTAGE")) {
    if (sleep(1) || (argc == 1 && ferry_tasks_next(pool, &task))) return 2;
    kill(groups[0], SIGSTOP), kill(groups[1], SIGSTOP); /* The agent leads its group. */
    usleep(300000);
    const time_t began = time(NULL);
    if (ferry_put((ferry_address){s, 1, 0}, &word, sizeof word, NULL) == FERRY_OK)
      status = argc == 1 ? ferry_tasks_next(pool, &task) : ferry_fence();
    const int took = time(NULL) - began;
    kill(groups[0], SIGCONT), kill(groups[1], SIGCONT);
    if (status != FERRY_ERR_TIMEOUT) return 2;
    dprintf(1, "%s: in an outage, %s came after %d s\n", took > 4 ? "DEFECT" : "RIGHT", ferry_status_name(status), took);
  } else if (ferry_rank() == 0) {
    if (sleep(1) || (argc == 1 && ferry_tasks_next(pool, &task))) return 2;
    kill(-groups[1], SIGSTOP);
    if (fork() == 0) sleep(7), kill(-groups[1], SIGCONT), _exit(0);
    usleep(300000);
    const time_t began = time(NULL);
    if (ferry_put((ferry_address){s, 1, 0}, &word, sizeof word, NULL)) return 2;
    status = ferry_get(&word, (ferry_address){s, 1, 0}, sizeof word, NULL);
    const int took = time(NULL) - began;
    dprintf(1, "%s: %s came after %d s\n", took > 5 ? "DEFECT" : "RIGHT", ferry_status_name(status), took);
  }
  while (argc == 1 && ferry_tasks_end(pool) == FERRY_ERR_TIMEOUT) continue;
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
export FERRY_TIMEOUT=1s
OUTAGE=1 FERRY_EXPEL=5s FERRY_GIVE_UP=5s timeout -s KILL 28 ferry run --nodes 2 --survive -- ./test "$@" >log.outage 2>&1 &
timeout -s KILL 28 ferry run --nodes 2 --survive -- ./test "$@" >log 2>&1
wait
grep -h -m1 DEFECT log* && exit 1
[ "$(grep -l RIGHT log* | wc -l)" = 2 ] && grep -h RIGHT log* && exit 0
cat log*; exit 2
