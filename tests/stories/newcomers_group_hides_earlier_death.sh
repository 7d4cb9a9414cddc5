#!/bin/bash
# Rank 2 dies for good. Rank 1 is killed and comes back. The first collective of the group {1, 2} goes without rank 2, and no member has heard
# of that in this group. So it must give FERRY_ERR_RANKS_FAILED, and the next must not.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (!saved) {
    ferry_admit(NULL, 0, NULL, 0);
    if (ferry_rank() == 2) _exit(0);
    ferry_barrier();
    if (ferry_rank() == 1) raise(SIGKILL);
  }
  do usleep(10000), ferry_admit(NULL, 0, NULL, 0);
  while (ferry_rank_failed(1));
  if (saved) {
    const ferry_status first = ferry_barrier_group((int[]){1, 2}, 2);
    dprintf(1, "%s, %s\n", ferry_status_name(first), ferry_status_name(ferry_barrier_group((int[]){1, 2}, 2)));
  }
  ferry_finalize();
}
C
compile test
timeout -k 5 60 ferry run --nodes 3 --survive -- ./test >log 2>&1 </dev/null
grep -qx 'FERRY_ERR_RANKS_FAILED, FERRY_OK' log || fail "the group was not told once whom it lacks"
