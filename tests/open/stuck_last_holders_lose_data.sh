#!/bin/bash
# A lane is stuck on each of the two nodes that hold a rank's memory, as under a debugger, for over eleven times
# FERRY_EXPEL. Nothing crashes, but both are expelled, and the fenced data is lost. Breaks "pausing a node may cost
# time, but never" data.
# Cause: a node whose lane is stuck expels itself in the end, even if it has a last copy
# (core/conductor/expulsions.cpp).
# Fix: let a last holder wait, as a paused one is waited for. With the argument `control`, the lanes are stuck for 4 s.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
static void hold_lane(int agent) {
  char command[99];
  int thread;
  sprintf(command, "grep -l lane /proc/%d/task/*/comm | cut -d/ -f5", agent);
  if (fscanf(popen(command, "r"), "%d", &thread) != 1) exit(2);
  if (ptrace(PTRACE_SEIZE, thread, 0, 0) || ptrace(PTRACE_INTERRUPT, thread, 0, 0)) exit(2);
}
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_status status;
  int64_t groups[5] = {0}, value = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  const ferry_address at = {s, 1, 0}; /* On nodes 1 and 2. */
  groups[ferry_rank()] = getpgrp();   /* A node is a process group, which its agent leads. */
  if (ferry_put(at, &value, 8, NULL) || ferry_allreduce(groups, 5, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    int held;
    if (fork() == 0) hold_lane(groups[1]), hold_lane(groups[2]), sleep(argc > 1 ? 4 : 20), _exit(0);
    if (wait(&held) < 0 || held != 0) return 2;
    value = 0;
    while ((status = ferry_get(&value, at, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
    dprintf(1, "%s: afterwards a get gave %s\n", value == 42 ? "RIGHT" : "DEFECT", ferry_status_name(status));
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_LANES=1 FERRY_MIRROR_WIDTH=1 FERRY_LEASE=500ms FERRY_EXPEL=1s \
  timeout -s KILL 28 ferry run --nodes 5 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
