#!/bin/bash
# In a job of one node, rank 1 is stopped in the middle of a write. A task of rank 0 adds to the same word, which times out, as it may.
# Its next accumulate, into rank 0's own memory, gives FERRY_ERR_UNREACHABLE. Errors are for unreachable targets.
# Cause: with one node, Attempt::accumulate waits for all of the rank's earlier writes, whatever their targets.
# Fix: keep the accumulate, and apply it after those. With the argument `control`, no pool is open.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
static void* page;
static void hold(int number) { /* The store stands still until rank 0 has its answer. */
  mprotect(page, 4096, PROT_READ | PROT_WRITE);
  symlink(".", "held");
  while (access("done", F_OK)) usleep(10000);
}
static ferry_status add(ferry_segment s, int rank) {
  static const int64_t one = 1;
  return ferry_accumulate((ferry_address){s, rank, 0}, &one, 8, FERRY_INT64, NULL, NULL);
}
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_tasks pool;
  int64_t task;
  if (ferry_init() || ferry_alloc(1 << 20, NULL, &s)) return 2;
  if (ferry_access_begin((ferry_address){s, 1, 0}, 4096, FERRY_READ, &page) || ferry_access_end(page)) return 2;
  if (argc == 1 && (ferry_tasks_begin(2, &s, 1, &pool) || ferry_tasks_next(pool, &task))) return 2;
  if (ferry_rank() == 1) {
    signal(SIGSEGV, hold);
    if (mprotect(page, 4096, PROT_READ) || add(s, 1)) return 2;
  } else {
    while (access("held", F_OK)) usleep(10000);
    if (add(s, 1) == FERRY_OK) return 2;
    const ferry_status status = add(s, 0);
    dprintf(1, "%s: adding to the rank's own memory gave %s\n", status == FERRY_ERR_UNREACHABLE ? "DEFECT" : "RIGHT",
            ferry_status_name(status));
    symlink(".", "done");
  }
  while (argc == 1 && ferry_tasks_end(pool) == FERRY_ERR_TIMEOUT) continue;
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_TIMEOUT=2s timeout -s KILL 28 ferry run --nodes 1 --ranks-per-node 2 -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log && exit 1
grep -h -m1 RIGHT log && exit 0
cat log; exit 2
