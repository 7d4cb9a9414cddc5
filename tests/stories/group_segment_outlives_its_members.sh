#!/bin/bash
# Ranks 1 and 2, on two nodes, are a group, and name its sealed segment at each entry point. In one step they unseal it, add to it
# in a phase, fence, and are both killed. While they are away, the others allocate for a group that has them too.
# Their newcomers get the segment back, with all that was fenced. With CONTROL=1 they are not killed.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >group.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void check(ferry_status status) {
  if (status != FERRY_OK && status != FERRY_ERR_RANKS_FAILED) dprintf(1, "WRONG: %s\n", ferry_last_error()), exit(1);
}
int main(void) {
  static int64_t block[8192];
  ferry_segment own = {0}, other;
  const ferry_saved* saved;
  check(ferry_init());
  check(ferry_catch_up(NULL, &saved));
  const int me = ferry_rank(), ranks[] = {0, 1, 2}, is_member = me == 1 || me == 2;
  if (saved) check(ferry_saved_restore(saved, 0, &own));
  if (!saved && is_member) check(ferry_alloc_group(ranks + 1, 2, sizeof block, NULL, &own)), check(ferry_seal(own));
  const ferry_address theirs = {own, 3 - me, 0};
  check(ferry_admit(&own, 1, NULL, 0));
  if (!saved && is_member) {
    check(ferry_get(block, theirs, sizeof block, NULL));
    check(ferry_unseal(own));
    check(ferry_accumulate_begin(own));
    block[0] = 1;
    for (int i = 0; i < 42; ++i) check(ferry_accumulate(theirs, block, sizeof block, FERRY_INT64, NULL, NULL));
    check(ferry_fence());
    if (!atoi(getenv("CONTROL"))) raise(SIGKILL);
    check(ferry_accumulate_end(own));
  }
  if (!saved) check(ferry_barrier());
  if (!saved && me < 3) check(ferry_alloc_group(ranks, 3, 8, NULL, &other));
  while (ferry_rank_failed(1) || ferry_rank_failed(2)) usleep(10000), check(ferry_admit(&own, 1, NULL, 0));
  if (is_member) check(ferry_get(block, theirs, sizeof block, NULL)), dprintf(1, "rank %d reads %ld\n", me, block[0]);
  ferry_finalize();
}
END
compile group
timeout 100 ferry run --nodes 4 --survive -- ./group >log 2>&1 </dev/null
[[ $(grep -c 'reads 42$' log) == 2 ]] || fail "the group's segment is gone"
