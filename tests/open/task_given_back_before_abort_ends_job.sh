#!/bin/bash
# Each rank that gets the only task gives it back, and calls _exit, which like abort runs no handler.
# Those runs count as no deaths, so all three ranks end in turn, and the
# job's memory with them. With CONTROL=1 they exit without giving it back, and the last rank is spared.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  ferry_tasks pool;
  int64_t task;
  if (ferry_init() || ferry_tasks_begin(1, NULL, 0, &pool)) return 2;
  if (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    dprintf(1, "the bad task runs\n");
    if (!atoi(getenv("CONTROL"))) ferry_tasks_give_back(pool);
    _exit(1);
  }
  dprintf(1, "the end gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  ferry_finalize();
}
END
compile test
timeout -s INT -k 5 200 ferry run --nodes 3 --survive -- ./test &>log </dev/null
grep -q '^the bad task runs' log || broken "the task was not run"
grep -q '^the end gave' log || fail "one task has ended all three ranks"
