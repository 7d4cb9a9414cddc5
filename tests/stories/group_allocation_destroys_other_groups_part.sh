#!/bin/bash
# Rank 1 is in two groups. One allocates while it is away, and frees and allocates again once it is back. Its part in the other group's
# segment must keep its data. With CONTROL=1 nobody allocates while it is away.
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
  const int left[] = {0, 1}, right[] = {1, 2};
  ferry_segment kept = {0}, work = {0};
  const ferry_saved* saved;
  int64_t value = 7;
  check(ferry_init());
  check(ferry_catch_up(NULL, &saved));
  const int me = ferry_rank();
  if (saved) check(ferry_saved_restore(saved, 0, &work));
  if (!saved && me != 2) check(ferry_alloc_group(left, 2, 8, NULL, &kept));
  const ferry_address there = {kept, 1, 0};
  if (me == 0) check(ferry_put(there, &value, 8, NULL)), check(ferry_fence());

  for (int32_t is_back = 0; !is_back; usleep(20000)) {
    check(ferry_admit(&work, 1, NULL, 0));
    if (!saved && me == 1) raise(SIGKILL);
    is_back = saved != NULL;
    check(ferry_allreduce(&is_back, 1, FERRY_INT32, FERRY_MAX));
    if (me == 0 || (!is_back && atoi(getenv("CONTROL")))) continue;
    if (work.id) check(ferry_free(work));
    check(ferry_alloc_group(right, 2, 8, NULL, &work));
  }

  check(ferry_barrier());
  if (me == 0) {
    value = 0;
    const ferry_status status = ferry_get(&value, there, 8, NULL);
    printf("get: %s, %d\n", ferry_status_name(status), (int)value);
  }
  check(ferry_finalize());
}
C
compile groups
timeout 60 ferry run --nodes 3 --survive -- ./groups >log 2>&1
grep -q '^get: ' log || broken "rank 1 did not come back"
grep '^get: FERRY_OK, 7$' log || fail "fenced data of a segment that was never freed is gone"
