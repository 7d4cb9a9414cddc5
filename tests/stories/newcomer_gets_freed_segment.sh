#!/bin/bash
# Ranks 1 and 3 are a group. They name its segment at an entry point, free it, and are both killed. Their newcomers get the id 0, and so
# know to make another. That holds for mirrored, sealed and unmirrored segments. With CONTROL=1 they do not free it.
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
int main(int argc, char** argv) {
  const char kind = argv[argc - 1][0];
  const ferry_alloc_options options = {.unmirrored = kind == 'u'};
  ferry_segment own = {0};
  const ferry_saved* saved;
  check(ferry_init());
  check(ferry_catch_up(NULL, &saved));
  const int me = ferry_rank(), ranks[] = {1, 3}, is_member = me % 2;
  if (saved) check(ferry_saved_restore(saved, 0, &own));
  if (!saved && is_member) check(ferry_alloc_group(ranks, 2, me == 3 ? 8 : 0, &options, &own));
  if (!saved && is_member && kind == 's') check(ferry_seal(own));
  check(ferry_admit(&own, 1, NULL, 0));
  if (!saved && is_member) {
    if (!atoi(getenv("CONTROL"))) check(ferry_free(own));
    raise(SIGKILL);
  }
  if (!saved) check(ferry_barrier());
  while (ferry_rank_failed(1) || ferry_rank_failed(3)) usleep(10000), check(ferry_admit(&own, 1, NULL, 0));
  if (is_member) {
    int64_t word = -1;
    if (own.id == 0) check(ferry_alloc_group(ranks, 2, 8, &options, &own));
    check(ferry_get(&word, (ferry_address){own, 3, 0}, 8, NULL));
    dprintf(1, "rank %d reads %ld\n", me, word);
  }
  ferry_finalize();
}
END
compile group
for kind in mirrored sealed unmirrored; do
  timeout 100 ferry run --nodes 4 --survive -- ./group "$kind" >log 2>&1 </dev/null
  [[ $(grep -c 'reads 0$' log) == 2 ]] || fail "the newcomers were given a $kind segment that had been freed"
done
