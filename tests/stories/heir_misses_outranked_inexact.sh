#!/bin/bash
# An exact sum leaves its range. One death outranks the warning in a barrier, and a second one in ferry_admit. Then the last rank dies.
# The heirs must be warned.
#
# CONTROL=1: the second rank dies after ferry_admit, which then warns.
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
  const ferry_alloc_options exact = {.size = sizeof exact, .sums = FERRY_SUMS_EXACT, .quantum = 1};
  const ferry_saved* saved;
  ferry_segment sums;
  double terms[] = {1, 0x1p60, -0x1p60}, sum;
  check(ferry_init());
  check(ferry_catch_up(NULL, &saved));
  check(saved != NULL ? ferry_saved_restore(saved, 0, &sums) : ferry_alloc(8, &exact, &sums));
  const ferry_address total = {sums, 1, 0};
  if (saved != NULL) {
    check(ferry_get(&sum, total, 8, NULL));
    if (ferry_rank_dead(ferry_rank())) dprintf(1, "an heir reads %g\n", sum);
    return ferry_admit(&sums, 1, NULL, 0);
  }
  check(ferry_admit(&sums, 1, NULL, 0));
  check(ferry_barrier());
  for (int i = 0; i < 3 && ferry_rank() == 0; ++i) {
    check(ferry_accumulate(total, &terms[i], 8, FERRY_DOUBLE, NULL, NULL));
    check(ferry_get(&sum, total, 8, NULL));
  }
  if (ferry_rank() == 2) _exit(3); /* So it gets no newcomer. */
  check(ferry_barrier());
  if (ferry_rank() == 1 && !atoi(getenv("CONTROL"))) raise(SIGKILL);
  check(ferry_admit(&sums, 1, NULL, 0));
  raise(SIGKILL);
}
C
compile sum
timeout 120 ferry run --nodes 3 --survive -- ./sum >log 2>&1 </dev/null
grep -q '^an heir reads 0' log || broken "no heir has read a rounded sum"
grep -q '^warned' log || fail "heirs have a rounded sum, and nobody was warned"
