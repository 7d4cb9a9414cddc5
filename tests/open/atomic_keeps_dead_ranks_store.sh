#!/bin/bash
# A rank stores 40 through a write access, adds 2 to that word with an atomic, and dies in the access. The word is then 42.
# Breaks "the stores of a dead rank's open write access are undone".
# Cause: the atomic must give 40 as the old value, so it first puts the store.
# Fix: mirror the sum's term alone, though the word may then give 40 a second time. With the argument `control`, there is no atomic.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t word, *mine;
  if (ferry_init() || ferry_alloc(sizeof word, NULL, &s)) return 2;
  const ferry_address at = {s, 1, 0};
  if (ferry_rank() == 1) {
    if (ferry_access_begin(at, sizeof word, FERRY_WRITE, (void**)&mine)) return 2;
    *mine = 40;
    if (argc == 1 && ferry_fetch_add(at, FERRY_INT64, 2, &word, NULL)) return 2;
    dprintf(1, "stored\n"), raise(SIGKILL);
  }
  if (ferry_barrier() != FERRY_ERR_RANKS_FAILED || ferry_get(&word, at, sizeof word, NULL)) return 2;
  dprintf(1, "%s: the word is %ld\n", word >= 40 ? "DEFECT" : "RIGHT", word);
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
timeout -s KILL 28 ferry run --nodes 2 --survive -- ./test "$@" >log 2>&1
grep -q stored log || { cat log; exit 2; }
grep -m1 DEFECT log && exit 1
grep -m1 RIGHT log || { cat log; exit 2; }
