#!/bin/bash
# K49. A rank calls mlockall after a phase has begun. That fills in the phase's partial sums, which are sparse, and
# takes memory that nothing uses. Breaks clusters.md: mlockall "takes little memory that is not in use anyway".
# Cause: the rank has mapped its node's partial sums whole.
# Fix: map them as slots are taken. With the argument `control`, mlockall comes before the phase.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
static long shared_mib(void) {
  long kib = 0;
  char command[99];
  sprintf(command, "grep RssShmem /proc/%d/status", (int)getpid());
  if (fscanf(popen(command, "r"), "%*s %ld", &kib) != 1) exit(2);
  return kib >> 10;
}
int main(int argc, char** argv) {
  ferry_segment s;
  static int64_t block[8192];
  if (ferry_init() || ferry_alloc(ferry_rank() ? 32 << 20 : 0, NULL, &s) || mlockall(MCL_CURRENT)) return 2;
  const long before = shared_mib();
  if ((argc > 1 && mlockall(MCL_CURRENT | MCL_FUTURE)) || ferry_accumulate_begin(s)) return 2;
  for (int term = 0; term < 64; ++term)
    ferry_accumulate((ferry_address){s, 1, 0}, block, sizeof block, FERRY_INT64, NULL, NULL);
  if (ferry_fence() || (argc == 1 && mlockall(MCL_CURRENT))) return 2;
  const long more = shared_mib() - before;
  if (ferry_rank() == 0) dprintf(1, "%s: one hot block of 64 KiB took %ld MiB\n", more > 8 ? "DEFECT" : "RIGHT", more);
  ferry_accumulate_end(s), ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
timeout -s KILL 28 ferry run --nodes 2 -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
