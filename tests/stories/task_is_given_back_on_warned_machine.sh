#!/bin/bash
# The only rank that takes tasks stays on after its machine was warned, and gives its task back in every run. The pool gives that up.
# With CONTROL=1 there is no warning.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >back.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_tasks pool;
  int runs = 0;
  signal(SIGTERM, SIG_IGN);
  if (ferry_init() || ferry_tasks_begin(1, NULL, 0, &pool)) return 2;
  dprintf(1, "ready\n");
  while (access("go", F_OK)) usleep(10000);
  for (int64_t task; ferry_rank() == 2 && runs < 100 && ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0; ++runs)
    ferry_tasks_give_back(pool);
  dprintf(1, "%s after %d runs\n", ferry_status_name(ferry_tasks_end(pool)), runs);
  ferry_finalize();
}
END
compile back
for m in 0 1 2; do
  ferry run --job job --machines 3 --meet-in folder --interface lo --survive --machine "$m" -- ./back >>log 2>&1 </dev/null &
done
await 60 "grep -q ready log" || broken "the job did not begin"
if ((!CONTROL)); then
  kill -TERM $!
  await 60 "ferry status job | grep -q 'node 2 is leaving'" || broken "the job has not heard of the warning"
fi
touch go
await 60 "grep -q 'after [1-9]' log" || broken "the pool did not end"
grep -q 'FERRY_ERR_TASK after [34] runs' log || fail "the task was not given up"
