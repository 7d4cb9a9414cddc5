#!/bin/bash
# Node 0 is drained, and both holders of rank 0's mirrored memory crash. Rank 0 lives on. A later pool whose output has no part
# there must give the right sum. With CONTROL=1 rank 0 is killed too.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  ferry_segment old, sum;
  ferry_tasks pool;
  int64_t word;
  if (ferry_init() || ferry_alloc(8, NULL, &old)) return 2;
  dprintf(1, "agent %d is %d\n", ferry_rank(), getpgrp());
  while (access("crashed", F_OK)) usleep(10000);
  if (ferry_rank() == 0 && atoi(getenv("CONTROL"))) raise(SIGKILL);
  ferry_barrier();
  if (ferry_get(&word, (ferry_address){old, 0, 0}, 8, NULL) != FERRY_ERR_LOST) return 2;
  ferry_alloc(ferry_rank() == 4 ? 8 : 0, NULL, &sum);
  ferry_tasks_begin(20, &sum, 1, &pool);
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;)
    ferry_accumulate((ferry_address){sum, 4, 0}, &task, 8, FERRY_INT64, NULL, NULL);
  dprintf(1, "the pool gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  if (!ferry_get(&word, (ferry_address){sum, 4, 0}, 8, NULL)) dprintf(1, "the sum is %ld\n", word);
  ferry_finalize();
}
END
compile test
timeout 100 ferry run --job drained --machines 1 --machine 0 --nodes 6 --survive -- ./test >log 2>&1 </dev/null &
job=$!
await 60 "((\$(grep -c '^agent' log) == 6))" && ferry drain drained 0 >>log-drain || broken "the node was not drained"
mapfile -t agents < <(sed -n 's/^agent [123] is //p' log)
kill -STOP "${agents[@]}"
kill -KILL "${agents[@]}"
touch crashed
wait "$job"
! grep -q '^the pool gave FERRY_ERR_LOST' log || fail "no pool can run any more"
grep -q '^the pool gave' log || broken "rank 0's memory was not lost"
grep -qx 'the sum is 190' log || fail "the sum is wrong"
