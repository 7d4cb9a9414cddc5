#!/bin/bash
# In an open pool, rank 1 takes an exact sum out of its range, in a segment that is no output, and is killed before its next fence.
# The other ranks are then replaced too. The newcomers must be warned of that sum.
#
# CONTROL=1: only rank 1 is replaced.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >sum.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void await(const char* name) {
  while (access(name, F_OK) != 0) usleep(10000);
}
static void note(ferry_status status) {
  if (status == FERRY_ERR_INEXACT) puts("warned");
}

int main(void) {
  const int is_control = atoi(getenv("CONTROL"));
  const char* back[] = {"back0", "back1", "back2"};
  const ferry_alloc_options exact = {.size = sizeof exact, .sums = FERRY_SUMS_EXACT, .quantum = 1};
  ferry_segment sum;
  const ferry_saved* saved;
  setlinebuf(stdout);
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &sum) : ferry_alloc(8, &exact, &sum)) return 2;
  const int me = ferry_rank();
  const ferry_address total = {sum, 0, 0};
  ferry_tasks pool;
  if (ferry_admit(&sum, 1, NULL, 0) || ferry_tasks_begin(10, NULL, 0, &pool)) return 2;

  double terms[] = {0x1p60, 1, -0x1p60}, value;
  if (!saved && me == 1) {
    for (int i = 0; i < 3; ++i) {
      note(ferry_accumulate(total, &terms[i], 8, FERRY_DOUBLE, NULL, NULL));
      note(ferry_get(&value, total, 8, NULL));
    }
    raise(SIGKILL);
  }
  if (saved) fclose(fopen(back[me], "w"));
  await("back1");
  if (!is_control && !saved) raise(SIGKILL);
  if (!is_control) await("back0"), await("back2");

  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) continue;
  note(ferry_tasks_end(pool));
  for (int i = 0; i < 3; ++i) note(ferry_fence()), note(ferry_barrier());
  if (ferry_get(&value, total, 8, NULL)) return 2;
  note(ferry_finalize());
  printf("2^60 + 1 - 2^60 = %g\n", value);
}
C
compile sum
timeout 60 ferry run --nodes 3 --survive -- ./sum >log 2>&1
[[ $(grep -c ' = 0$' log) == 3 ]] || broken "three ranks did not end with a rounded sum"
grep -q '^warned' log || fail "the sum was rounded, and nobody was warned"
