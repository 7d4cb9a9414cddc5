#!/bin/bash
# Both agents of a job are paused for a few seconds, far less than FERRY_EXPEL, while its tasks get under a short FERRY_TIMEOUT.
# The job must outlive that. With CONTROL=1 the ranks are unwatched.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  ferry_address word = {0};
  ferry_tasks pool;
  int64_t task, value;
  if (ferry_init() || ferry_alloc(8, NULL, &word.segment) || ferry_tasks_begin(2, NULL, 0, &pool)) return 2;
  if ((atoi(getenv("CONTROL")) && ferry_tasks_unwatch(pool)) || ferry_tasks_next(pool, &task)) return 2;
  dprintf(1, "ready beside agent %d\n", getpgrp());
  while (access("paused", F_OK)) usleep(1000);
  word.rank = 1 - ferry_rank();
  dprintf(1, "the get gave %s\n", ferry_status_name(ferry_get(&value, word, 8, NULL)));
  while (access("resumed", F_OK)) usleep(1000);
  ferry_tasks_end(pool);
  dprintf(1, "a rank has outlived the pause\n");
  ferry_finalize();
}
END
compile test
FERRY_TIMEOUT=2s FERRY_EXPEL=10min timeout -s KILL 200 ferry run --nodes 2 --survive -- ./test &>log </dev/null &
await 100 "(( \$(grep -c '^ready' log) == 2 ))" || broken "the job has not begun"
mapfile -t agents < <(sed -n 's/^ready beside agent //p' log)
kill -STOP "${agents[@]}"
for agent in "${agents[@]}"; do
  await 60 "! grep -h ^State /proc/$agent/task/*/status | grep -qv stopped" || broken "an agent runs on"
done
touch paused
await 60 "(( \$(grep -c -e '^the get gave' -e 'cannot be told' log) >= 2 ))" || broken "the gets have not ended"
kill -CONT "${agents[@]}"
touch resumed
wait
grep -q '^a rank has outlived' log || fail "a short pause has ended the job"
