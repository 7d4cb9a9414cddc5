#!/bin/bash
# A pool's only task reads unmirrored memory of a node that is paused for 4 s, with a FERRY_TIMEOUT of 1 s. It is run several times.
# The sum is right, but a pause was to cost no run.
# Cause: a run whose get has timed out may have used bytes that never came, so it is repeated.
# Fix: none that keeps the timeout too. With the argument `control`, nobody is paused.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment input, output;
  ferry_tasks pool;
  static int64_t groups[2], task, word, one = 1, runs;
  const ferry_alloc_options one_copy = {.size = sizeof one_copy, .unmirrored = 1};
  if (ferry_init() || ferry_alloc(8, &one_copy, &input) || ferry_alloc(8, &one_copy, &output)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 2, FERRY_INT64, FERRY_SUM) || ferry_tasks_begin(1, &output, 1, &pool)) return 2;
  while (ferry_rank() == 0 && ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    if (++runs == 1 && argc == 1 && !kill(-groups[1], SIGSTOP) && fork() == 0) sleep(4), kill(-groups[1], SIGCONT), _exit(0);
    usleep(300000);
    ferry_get(&word, (ferry_address){input, 1, 0}, 8, NULL);
    ferry_accumulate((ferry_address){output, 0, 0}, &one, 8, FERRY_INT64, NULL, NULL);
  }
  if (ferry_tasks_end(pool) || ferry_get(&word, (ferry_address){output, 0, 0}, 8, NULL) || word != 1) return 2;
  if (ferry_rank() == 0) dprintf(1, "%s: the task had %ld runs\n", runs > 1 ? "DEFECT" : "RIGHT", runs);
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_TIMEOUT=1s timeout -s KILL 28 ferry run --nodes 2 --survive -- ./test "$@" >log 2>&1
grep -m1 DEFECT log && exit 1
grep -m1 RIGHT log || { cat log; exit 2; }
