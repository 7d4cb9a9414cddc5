#!/bin/bash
# Rank 2 is a group of its own. It takes an exact sum of that group out of its range, and is killed before its next fence.
# Its newcomer inherits the segment, so somebody must be warned.
#
# CONTROL=1: rank 1 is in the group too.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >sum.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void check(ferry_status status) {
  if (status == FERRY_ERR_INEXACT) dprintf(1, "warned\n");
  else if (status != FERRY_OK && status != FERRY_ERR_RANKS_FAILED) dprintf(1, "%s\n", ferry_last_error()), exit(2);
}

int main(void) {
  const int members = 1 + atoi(getenv("CONTROL")), group[] = {2, 1};
  const ferry_alloc_options exact = {.size = sizeof exact, .sums = FERRY_SUMS_EXACT, .quantum = 1};
  const ferry_saved* saved;
  ferry_segment sums = {0};
  double sum = 0x1p53 - 1, two = 2;
  check(ferry_init());
  check(ferry_catch_up(NULL, &saved));
  const int me = ferry_rank();
  if (saved != NULL) {
    check(ferry_saved_restore(saved, 0, &sums));
  } else {
    if (me > 2 - members) check(ferry_alloc_group(group, members, 8, &exact, &sums));
    const ferry_address total = {sums, 2, 0};
    if (me == 2) check(ferry_put(total, &sum, 8, NULL));
    check(ferry_admit(&sums, 1, NULL, 0));
    if (me == 2) {
      check(ferry_accumulate(total, &two, 8, FERRY_DOUBLE, NULL, NULL));
      check(ferry_get(&sum, total, 8, NULL));
      raise(SIGKILL);
    }
  }
  do usleep(20000), check(ferry_admit(&sums, 1, NULL, 0));
  while (ferry_rank_failed(2));
  if (saved != NULL) check(ferry_get(&sum, (ferry_address){sums, 2, 0}, 8, NULL));
  if (sum == 0x1p53) dprintf(1, "rounded\n");
  check(ferry_finalize());
}
C
compile sum
timeout 120 ferry run --nodes 3 --survive -- ./sum >log 2>&1 </dev/null
grep -q '^rounded' log || broken "no newcomer has read a rounded sum"
grep -q '^warned' log || fail "a newcomer has inherited a rounded sum, and nobody was warned"
