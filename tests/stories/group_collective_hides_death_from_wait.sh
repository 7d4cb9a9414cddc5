#!/bin/bash
# Rank 2 dies. Then a barrier of the group {0, 1} gives FERRY_OK, and a collective of the whole job is refused for its arguments. Neither has
# reported the death, so it still ends a wait for FERRY_ANY_RANK, until the next barrier has reported it.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>

static ferry_segment box;

static void expect(ferry_status status, ferry_status wanted, ferry_status of_wait) {
  const ferry_status waited = ferry_wait_until((ferry_address){box, 0, 0}, FERRY_INT64, FERRY_EQ, 1, FERRY_ANY_RANK, 0, NULL);
  dprintf(1, "%s: %s, %s\n", status == wanted && waited == of_wait ? "right" : "wrong", ferry_status_name(status),
          ferry_status_name(waited));
}

int main(void) {
  if (ferry_init() || ferry_alloc(8, NULL, &box)) return 2;
  if (ferry_rank() == 2) _exit(0);
  while (!ferry_rank_dead(2)) usleep(1000);
  expect(ferry_barrier_group((int[]){0, 1}, 2), FERRY_OK, FERRY_ERR_DEAD_RANK);
  expect(ferry_allreduce(NULL, 1, FERRY_INT64, FERRY_SUM), FERRY_ERR_ARGUMENT, FERRY_ERR_DEAD_RANK);
  expect(ferry_barrier(), FERRY_ERR_RANKS_FAILED, FERRY_ERR_TIMEOUT);
  ferry_finalize();
}
C
compile test
timeout -k 5 60 ferry run --nodes 3 --survive -- ./test >log 2>&1 </dev/null
(($(grep -c ^right log) == 6)) || fail "a call that has not reported a death has hidden it from a wait"
