#!/bin/bash
# A node is paused. One thread ends an access to its mirrored memory, behind the rank's stuck writes to its unmirrored memory. Another
# thread's accumulate to the same bytes is refused after two timeouts. Breaks "fail with an error within a set timeout".
# Cause: while it waits for the first thread, answers to another rank's puts of that part count as its progress.
# Fix: let that wait share the clock of the call ahead. With the argument `control`, nobody makes those puts.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static void* end_access(void* words) { return ferry_access_end(words), NULL; }
int main(int argc, char** argv) {
  ferry_segment mirrored, unmirrored;
  static int64_t groups[6], word, block[8192], *words;
  const ferry_alloc_options one_copy = {.size = sizeof one_copy, .unmirrored = 1};
  if (ferry_init() || ferry_alloc(4096, NULL, &mirrored) || ferry_alloc(sizeof block, &one_copy, &unmirrored)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 6, FERRY_INT64, FERRY_SUM)) return 2;
  const ferry_address at = {mirrored, 4, 0};
  if (ferry_rank() == 0) {
    if (ferry_access_begin(at, 8, FERRY_WRITE, (void**)&words)) return 2;
    *words = 1;
    kill(-groups[4], SIGSTOP);
    while (ferry_put((ferry_address){unmirrored, 4, 0}, block, sizeof block, NULL) == FERRY_OK) continue;
    pthread_t ender;
    pthread_create(&ender, NULL, end_access, words);
    usleep(200000);
    const time_t began = time(NULL);
    const ferry_status status = ferry_accumulate(at, &word, 8, FERRY_INT64, NULL, NULL);
    const int took = time(NULL) - began;
    dprintf(1, "%s: %s came after %d s\n", took > 6 ? "DEFECT" : "RIGHT", ferry_status_name(status), took);
    kill(-groups[4], SIGCONT);
    return 1;
  }
  for (;; usleep(20000))
    if (ferry_rank() == 1 && argc == 1) ferry_put((ferry_address){mirrored, 4, 2048}, &word, 8, NULL);
}
END
cc test.c -pthread $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_TIMEOUT=4s FERRY_EXPEL=1h timeout -s KILL 28 ferry run --nodes 3 --ranks-per-node 2 -- ./test "$@" >log 2>&1
grep -m1 DEFECT log && exit 1
grep -m1 RIGHT log || { cat log; exit 2; }
