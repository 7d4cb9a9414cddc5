#!/bin/bash
# One node crashes again and again, each time under the task that its newcomer has inherited. That says nothing of the task, which a
# sound node then finishes: after three crashes in a job of two nodes, and after six in one of four. With CONTROL=1 it crashes once.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment sum;
  ferry_tasks pool;
  const ferry_saved* saved;
  int64_t word = 1;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &sum) : ferry_alloc(8, NULL, &sum)) return 2;
  ferry_admit(&sum, 1, NULL, 0);
  ferry_tasks_begin(20, &sum, 1, &pool);
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    ferry_accumulate((ferry_address){sum, 0, 0}, &word, 8, FERRY_INT64, NULL, NULL);
    if (ferry_rank() == 1) dprintf(1, "at work under agent %d\n", getpgrp());
    while (access("go", F_OK)) usleep(10000);
  }
  const ferry_status end = ferry_tasks_end(pool);
  ferry_get(&word, (ferry_address){sum, 0, 0}, 8, NULL);
  dprintf(1, "the pool gave %s and the sum %ld\n", ferry_status_name(end), word);
  ferry_finalize();
}
END
compile test
for nodes in 2 4; do
  rm -f go
  : >log
  timeout 200 ferry run --nodes "$nodes" --survive --restart-agents -- ./test >>log 2>&1 </dev/null &
  job=$!
  for ((crash = 1; crash <= (CONTROL ? 1 : 3 * nodes / 2); ++crash)); do
    await 30 "((\$(grep -c '^at work' log) == $crash))" || break
    kill -KILL -- "-$(sed -n 's/^at work under agent //p' log | tail -n 1)"
  done
  touch go
  wait "$job"
  grep -q '^the pool gave FERRY_ERR_RANKS_FAILED and the sum 20' log || fail "one node of $nodes has failed the pool"
  ((CONTROL || crash > 3)) || broken "the rank did not come back"
done
