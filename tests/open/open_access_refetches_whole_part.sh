#!/bin/bash
# K51. A node is paused while one of its ranks has a write access open. When it is back it is sent that rank's whole
# part again, though nothing has changed. Breaks model.md: it "fetches only what has changed".
# Cause: core/replication/old_copies.cpp cannot reuse a segment into which a rank may still store.
# Fix: none that is simple and safe; the journal says why. With the argument `control`, no access is open.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_counters before = {sizeof before}, after = {sizeof after};
  static int words[8 << 20];
  void* pointer = NULL;
  if (ferry_init() || ferry_alloc(ferry_rank() == 1 ? sizeof words : 0, NULL, &s)) return 2;
  if (ferry_rank() == 1) {
    for (int i = 0; i < 8 << 20; ++i) words[i] = rand();
    if (ferry_put((ferry_address){s, 1, 0}, words, sizeof words, NULL) || ferry_fence()) return 2;
    if (argc == 1 && ferry_access_begin((ferry_address){s, 1, 0}, 8, FERRY_WRITE, &pointer)) return 2;
    const pid_t node = getpgrp(); /* A node is a process group. */
    if (fork() == 0) setsid(), kill(-node, SIGSTOP), sleep(4), kill(-node, SIGCONT), _exit(0);
    ferry_node_counters(&before), sleep(10), ferry_node_counters(&after);
    const int mib = (after.bytes_received - before.bytes_received) >> 20;
    dprintf(1, "%s: the node fetched %d MiB of 32\n", mib > 16 ? "DEFECT" : "RIGHT", mib);
    if (pointer) ferry_access_end(pointer);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
timeout -s KILL 28 ferry run --nodes 3 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
