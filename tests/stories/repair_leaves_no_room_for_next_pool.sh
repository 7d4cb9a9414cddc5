#!/bin/bash
# A node crashes between two pools, and the repairs fill the others to the last byte. The next pool must begin all the
# same, and give the right sum. With CONTROL=1 the repairs cannot use the last half MiB.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >pools.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void check(ferry_status status) {
  if (status == FERRY_OK || status == FERRY_ERR_UNPROTECTED || status == FERRY_ERR_RANKS_FAILED) return;
  fprintf(stderr, "%s\n", ferry_last_error());
  exit(1);
}

int main(void) {
  ferry_segment sums;
  check(ferry_init());
  check(ferry_alloc(1 << 20, NULL, &sums));
  const ferry_address total = {sums, 0, 0};
  for (int step = 0; step < 2; ++step) {
    ferry_tasks pool;
    check(ferry_tasks_begin(100, &sums, 1, &pool));
    for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;)
      ferry_accumulate(total, &task, 8, FERRY_INT64, NULL, NULL);
    check(ferry_tasks_end(pool));
    fclose(fopen("between", "w"));
    while (access("go", F_OK) != 0) usleep(10000);
    /* A get is answered only once its memory has been repaired. */
    int64_t word;
    for (int rank = 0; rank < ferry_size(); ++rank)
      while (ferry_get(&word, (ferry_address){sums, rank, 0}, 8, NULL) == FERRY_ERR_UNREACHABLE) continue;
  }
  int64_t sum;
  check(ferry_get(&sum, total, 8, NULL));
  if (ferry_rank() == 0) printf("sum %d\n", (int)sum);
  check(ferry_finalize());
}
C
compile pools
export FERRY_MEMORY=$((CONTROL ? 9728 : 10240))KiB
timeout 90 ferry run --nodes 3 --ranks-per-node 4 --survive --pid-file pids -- ./pools >log 2>&1 &
await 30 '[[ -e between && -e pids ]]' || broken "the first pool did not end"
kill -KILL "$(grep -o '"agent":[0-9]*' pids | sed -n '3s/.*://p')" || broken "node 2 has no agent"
touch go
wait
grep '^sum 9900$' log || fail "the job did not survive one crash"
