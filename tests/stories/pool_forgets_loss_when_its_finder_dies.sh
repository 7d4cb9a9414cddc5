#!/bin/bash
# The fence after a task finds its put lost, and the rank dies in its next task. The pool's end must still report the loss.
# With CONTROL=1 the rank lives.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >pool.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  const ferry_alloc_options one_copy = {.size = sizeof one_copy, .unmirrored = 1};
  ferry_segment results;
  ferry_tasks pool;
  if (ferry_init() || ferry_alloc(8, &one_copy, &results) || ferry_tasks_begin(2, NULL, 0, &pool)) return 2;
  while (ferry_rank() != 1 && access("go", F_OK) != 0) usleep(10000);
  for (int64_t task, value = 7; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    if (task == 0) {
      ferry_put((ferry_address){results, 2, 0}, &value, 8, NULL);
      fclose(fopen("written", "w"));
      while (!ferry_rank_dead(2)) usleep(10000);
    } else {
      fclose(fopen("go", "w"));
      if (ferry_rank() == 1 && !atoi(getenv("CONTROL"))) raise(SIGKILL);
    }
  }
  const ferry_status end = ferry_tasks_end(pool);
  if (ferry_rank() == 0) printf("end: %s\n", ferry_status_name(end));
  ferry_finalize();
}
C
compile pool
timeout 60 ferry run --nodes 3 --survive --pid-file pids -- ./pool >log 2>&1 &
await 30 '[[ -e written && -e pids ]]' || broken "the job did not start"
kill -KILL "$(grep -o '"agent":[0-9]*' pids | sed -n '3s/.*://p')" || broken "node 2 has no agent"
wait
grep -q '^end: ' log || broken "the pool did not end"
grep '^end: FERRY_ERR_LOST' log || fail "the pool's end did not report the loss that its fence had met"
