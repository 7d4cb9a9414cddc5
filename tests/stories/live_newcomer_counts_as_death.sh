#!/bin/bash
# Two nodes have a rank each. Rank 0 is killed in a task. It is restarted, finishes that task, and runs twenty more. Then node 1 crashes.
# Only that death has an unfinished task, so the newcomer finishes the pool. With CONTROL=1 only node 1 crashes.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <fcntl.h>
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void touch(const char* name) { close(open(name, O_CREAT | O_WRONLY, 0600)); }
int main(void) {
  ferry_address sum = {0};
  ferry_tasks pool;
  const ferry_saved* saved;
  int64_t task, one = 1, runs = 0;
  const int control = atoi(getenv("CONTROL"));
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &sum.segment) : ferry_alloc(8, NULL, &sum.segment)) return 2;
  const int me = ferry_rank(), is_new = ferry_is_newcomer();
  if (ferry_admit(&sum.segment, 1, NULL, 0) > FERRY_ERR_RANKS_FAILED || ferry_tasks_begin(200, &sum.segment, 1, &pool)) return 2;
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    ferry_accumulate(sum, &one, 8, FERRY_INT64, NULL, NULL);
    if (me == 0 && !is_new && !control) dprintf(1, "rank 0 dies in task %ld\n", (long)task), raise(SIGKILL);
    if (me == 0 && ++runs == 21) dprintf(1, "rank 0 has finished 20 tasks\n"), touch("worked");
    if (me == 1 && !is_new) {
      while (access("worked", F_OK)) usleep(1000);
      dprintf(1, "rank 1 dies with its node in task %ld\n", (long)task), kill(0, SIGKILL);  // The group is its node's.
    }
    usleep(20000);
  }
  const ferry_status end = ferry_tasks_end(pool);
  if (end == FERRY_ERR_TASK) dprintf(1, "the end gave FERRY_ERR_TASK: %s\n", ferry_last_error());
  else if (ferry_get(&one, sum, 8, NULL) == FERRY_OK) dprintf(1, "the end gave %s, and the sum is %ld\n", ferry_status_name(end), (long)one);
  ferry_finalize();
}
END
compile test
timeout -s INT -k 5 100 ferry run --nodes 2 --survive -- ./test &>log </dev/null
grep -q '^rank 1 dies' log && grep -q '^the end gave' log || broken "the job did not run"
! grep -q '^the end gave FERRY_ERR_TASK' log || fail "a live newcomer has counted as a death"
grep -q 'the sum is 200' log || fail "the sum is wrong"
