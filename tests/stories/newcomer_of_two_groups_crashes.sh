#!/bin/bash
# Rank 1 is in two groups, of which the second allocates after its death. Its newcomer must get both segments.
# With CONTROL=1 both allocate before.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >groups.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void check(ferry_status status) {
  if (status != FERRY_OK && status != FERRY_ERR_RANKS_FAILED) fprintf(stderr, "%s\n", ferry_last_error()), exit(2);
}

int main(void) {
  const int left[] = {0, 1}, right[] = {1, 2}, is_control = atoi(getenv("CONTROL"));
  ferry_segment both[2] = {{0}, {0}};
  const ferry_saved* saved;
  check(ferry_init());
  check(ferry_catch_up(NULL, &saved));
  const int me = ferry_rank();
  for (int i = 0; i < 2 && saved; ++i) check(ferry_saved_restore(saved, i, &both[i]));
  if (!saved) {
    if (me != 2) check(ferry_alloc_group(left, 2, 8, NULL, &both[0]));
    if (me == 2 || (me == 1 && is_control)) check(ferry_alloc_group(right, 2, 8, NULL, &both[1]));
    if (me == 1) raise(SIGKILL);
  }
  for (int32_t is_over = 0; !is_over; usleep(20000)) {
    check(ferry_admit(both, 2, NULL, 0));
    is_over = saved != NULL || access("stop", F_OK) == 0;
    check(ferry_allreduce(&is_over, 1, FERRY_INT32, FERRY_MAX));
  }
  if (saved) puts("rank 1 is back");
  check(ferry_finalize());
}
C
compile groups
timeout 90 ferry run --nodes 3 --survive -- ./groups >log 2>&1 &
await 60 "grep -qs -e 'is back' -e 'given up' log"
touch stop
wait
grep -q 'rank 1 has joined the job' log || broken "no newcomer came"
grep 'rank 1 is back' log || fail "the newcomer did not get both of its groups' segments"
