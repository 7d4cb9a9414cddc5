#!/bin/bash
# Each of three ranks has two segments of a group of its own, and swaps them in each step. Ranks 1 and 2 are killed one step apart, and
# their newcomers come together. One of those gets the id 0 for segments that are whole. With CONTROL=1 they are killed two steps apart.
# Cause: a door opens once any dead group's order is back, and lets in all that wait. See journal/bugs/swapped_group_segments_out_of_reach.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void await(const char* file) {
  while (access(file, F_OK)) usleep(10000);
}

int main(void) {
  ferry_segment pair[2];
  const ferry_saved* saved;
  if (!access("began", F_OK)) await("both");
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  const int me = ferry_rank(), last_step = 1 + atoi(getenv("CONTROL"));
  for (int i = 0; i < 2; ++i)
    if (saved ? ferry_saved_restore(saved, i, &pair[i]) : ferry_alloc_group(&me, 1, 8, NULL, &pair[i])) return 2;
  if (saved) dprintf(1, "a newcomer has %d segments\n", (pair[0].id != 0) + (pair[1].id != 0));
  for (int step = 0;; ++step, usleep(20000)) {
    const ferry_status status = ferry_admit(pair, 2, NULL, 0);
    if (status != FERRY_OK && status != FERRY_ERR_RANKS_FAILED) return 2;
    if (!saved && step == 0) fclose(fopen("began", "w"));
    if (!saved && ((me == 1 && step == 0) || (me == 2 && step == last_step))) raise(SIGKILL);
    if (me == 0 && step == last_step + 1) fclose(fopen("both", "w")), sleep(2);  // If one comes later, it may be in luck.
    const ferry_segment first = pair[0];
    pair[0] = pair[1], pair[1] = first;
  }
}
END
compile test
ferry run --nodes 3 --survive -- ./test &>log </dev/null &
await 200 "((\$(grep -sc 'a newcomer has' log) >= 2))" || broken "the ranks have not come back"
! grep -q 'a newcomer has [01] ' log || fail "a newcomer lacks its group's segments"
