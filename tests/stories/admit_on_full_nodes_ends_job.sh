#!/bin/bash
# The nodes have less room left than the entry point's state takes, and rank 0, which has written that so far, is killed. It must
# come back. With CONTROL=1 rank 2 is killed.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >full.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void check(ferry_status status) {
  if (status == FERRY_OK || status == FERRY_ERR_UNPROTECTED || status == FERRY_ERR_RANKS_FAILED) return;
  fprintf(stderr, "%s\n", ferry_last_error());
  exit(1);
}

int main(void) {
  static char state[1 << 20];
  ferry_segment more;
  const ferry_saved* saved;
  check(ferry_init());
  check(ferry_catch_up(NULL, &saved));
  for (int32_t step = 0, is_back = 0; !is_back; ++step, usleep(20000)) {
    check(ferry_admit(NULL, 0, state, sizeof state));
    for (int rank = 0; rank < 3 && step == 0 && !saved; ++rank) {  // Each fills its node with a cache.
      const ferry_alloc_options one_copy = {.size = sizeof one_copy, .unmirrored = 1};
      while (ferry_alloc(rank == ferry_rank() ? 1 << 19 : 0, &one_copy, &more) == FERRY_OK) continue;
    }
    if (step == 3 && ferry_rank() == 2 * atoi(getenv("CONTROL"))) fclose(fopen("killed", "w")), raise(SIGKILL);
    is_back = saved != NULL;
    check(ferry_allreduce(&is_back, 1, FERRY_INT32, FERRY_MAX));
  }
  if (saved) puts("the rank is back");
  check(ferry_finalize());
}
C
compile full
FERRY_MEMORY=8MiB timeout 90 ferry run --nodes 3 --survive -- ./full >log 2>&1
[[ -e killed ]] || broken "the job did not run on its full nodes"
grep 'the rank is back' log || fail "the death of one rank ended the job"
