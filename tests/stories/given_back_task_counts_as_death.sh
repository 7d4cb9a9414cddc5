#!/bin/bash
# Rank 1 gives the only task back, and dies. The next rank dies in it. That is only one death, so the last rank finishes the pool.
# With CONTROL=1 rank 1 dies without having had the task.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>

int main(void) {
  ferry_tasks pool;
  int64_t task;
  if (ferry_init()) return 2;
  const int me = ferry_rank(), life = fileno(fopen("life", "a"));
  if (me == 1) flock(life, LOCK_EX);
  if (ferry_tasks_begin(1, NULL, 0, &pool)) return 2;
  if (me == 1 && !atoi(getenv("CONTROL")) && (ferry_tasks_next(pool, &task) || ferry_tasks_give_back(pool))) return 2;
  if (me == 1) raise(SIGKILL);
  flock(life, LOCK_SH);
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0)
    if (fopen("first", "wx")) raise(SIGKILL);
  dprintf(1, "the end gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  ferry_finalize();
}
END
compile test
timeout -s INT -k 5 200 ferry run --nodes 3 --survive -- ./test &>log </dev/null
grep -q '^the end gave' log || broken "the job failed"
! grep -q '^the end gave FERRY_ERR_TASK' log || fail "a run that was given back has counted as a death"
