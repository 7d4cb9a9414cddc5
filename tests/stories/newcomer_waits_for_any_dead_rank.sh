#!/bin/bash
# Ranks 1 and 2 die in a pool, and only rank 1 comes back. Its newcomer waits in a task, with FERRY_ANY_RANK. No collective
# has shown the death of rank 2, so that wait must give FERRY_ERR_DEAD_RANK, as rank 0's does.
# With CONTROL=1, rank 2 dies after the newcomer has come.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void await(const char* file) {
  while (access(file, F_OK)) usleep(10000);
}
int main(void) {
  const ferry_saved* saved;
  ferry_address word = {0};
  ferry_tasks pool;
  int64_t task;
  const int control = *getenv("CONTROL") == '1';
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &word.segment) : ferry_alloc(8, NULL, &word.segment)) return 2;
  ferry_admit(&word.segment, 1, NULL, 0);
  ferry_tasks_begin(100, NULL, 0, &pool);
  if (ferry_tasks_unwatch(pool) || ferry_tasks_next(pool, &task) || task < 0) return 2;
  if (ferry_rank() == 0 && symlink(".", "begun")) return 2;
  await("begun");
  if (saved && symlink(".", "back")) return 2;
  if (ferry_rank() == 2) {
    if (control) await("back");
    kill(0, SIGKILL); /* Its whole node, so it stays away. */
  }
  while ((saved || !control) && !ferry_rank_dead(2)) usleep(10000);
  if (ferry_rank() == 1 && !saved) raise(SIGKILL);
  await("back");
  const ferry_status status = ferry_wait_until(word, FERRY_INT64, FERRY_NE, 0, FERRY_ANY_RANK, 10, NULL);
  dprintf(1, "rank %d got %s\n", ferry_rank(), ferry_status_name(status));
  pause();
}
END
compile test
ferry run --nodes 3 --survive -- ./test &>log </dev/null &
await 50 "grep -q 'rank 1 got' log && grep -q 'rank 0 got FERRY_ERR_DEAD_RANK' log" || broken "the waits did not end"
grep -q 'rank 1 got FERRY_ERR_DEAD_RANK' log || fail "the newcomer's wait missed a death that nobody has been shown"
