#!/bin/bash
# Two tasks take two mutexes one after the other, never both at once, in opposite orders. They repeat a lock that times out,
# and do not look at their unlocks, as the model allows. A node is paused for 3 s, and FERRY_TIMEOUT is 1 s. The fence of each
# task's first unlock times out, so each keeps that mutex, and waits for the other's for ever. The runs that would unlock never begin.
# Cause: a refused unlock spoils the run, but the mutex stays held until the next run unlocks it.
# Fix: let a task's unlock be finished by the library. With the argument `control`, nobody is paused.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const ferry_alloc_options unmirrored = {.size = sizeof unmirrored, .unmirrored = 1};
  ferry_segment table, notes, output;
  ferry_tasks pool;
  int64_t task, one = 1, sum, node = getpgrp(), runs = 0, tries = 0;
  if (ferry_init() || ferry_alloc(16, NULL, &table) || ferry_alloc(8, &unmirrored, &notes) || ferry_alloc(8, NULL, &output)) return 2;
  const ferry_address note = {notes, 3, 0}, total = {output, 0, 0};
  const int me = ferry_rank();
  if (me != 3) node = 0;
  if (ferry_allreduce(&node, 1, FERRY_INT64, FERRY_SUM) || ferry_tasks_begin(2, &output, 1, &pool)) return 2;
  while (me < 2 && ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    if (++runs == 1) {
      usleep(500000);
      if (me == 0 && argc == 1 && fork() == 0) kill(-node, SIGSTOP), sleep(3), kill(-node, SIGCONT), _exit(0); /* A node is a process group. */
      usleep(300000);
    }
    for (int step = 0; step < 2; ++step) {
      const ferry_address mutex = {table, 0, 8 * ((task + step) % 2)};
      while (ferry_lock(mutex) == FERRY_ERR_UNREACHABLE)
        if (++tries == 10) return dprintf(1, "DEFECT: long after the pause, %s\n", ferry_last_error()), 1;
      ferry_put(note, &task, 8, NULL);
      ferry_unlock(mutex);
    }
    ferry_accumulate(total, &one, 8, FERRY_INT64, NULL, NULL);
  }
  if (ferry_tasks_end(pool) || ferry_get(&sum, total, 8, NULL)) return 2;
  if (me == 0) dprintf(1, "%s: the pool ended with FERRY_OK, and the sum is %ld\n", sum == 2 ? "RIGHT" : "DEFECT", sum);
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_TIMEOUT=1s timeout -s KILL 28 ferry run --nodes 4 -- ./test "$@" >log 2>&1
grep -m1 DEFECT log && exit 1
grep -m1 RIGHT log || { cat log; exit 2; }
