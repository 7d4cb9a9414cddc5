#!/bin/bash
# Two tasks each kill their rank. The last rank of three takes neither, so the job and its memory stay.
# With CONTROL=1 only one task is bad.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
  ferry_tasks pool;
  if (ferry_init() || ferry_tasks_begin(2 - atoi(getenv("CONTROL")), NULL, 0, &pool)) return 2;
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    dprintf(1, "task %ld kills\n", (long)task);
    raise(SIGKILL);
  }
  dprintf(1, "the end gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  ferry_finalize();
}
END
compile test
timeout -s INT -k 5 200 ferry run --nodes 3 --survive -- ./test &>log </dev/null
grep -q '^task . kills' log || broken "no task was run"
grep -q '^the end gave' log || fail "the tasks have ended the job"
