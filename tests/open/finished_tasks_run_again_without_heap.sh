#!/bin/bash
# Rank 1 finishes 40 tasks whose sums are parked, and dies. Rank 0 lacks heap to read the copies, so all 40 are run again.
# The sums are right. Cause: a delivery holds a rank's copies in the heap, and gives up at the first refusal. One that read
# them piece by piece, into room that the pool has set aside, could not fail. With CONTROL=1 rank 0 has the heap.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>

static double terms[8192] = {1};
static _Thread_local int refusals;
void* __libc_malloc(size_t);
void* malloc(size_t bytes) {  // A parked copy is a little longer than its terms.
  return bytes > sizeof terms && bytes < sizeof terms + 256 && refusals-- > 0 ? NULL : __libc_malloc(bytes);
}

int main(void) {
  ferry_segment sums;
  ferry_tasks pool;
  int64_t task;
  if (ferry_init()) return 2;
  const int me = ferry_rank(), life = fileno(fopen("life", "a"));
  int32_t slow_node = me == 3 ? getpgrp() : 0;
  if (me == 1) flock(life, LOCK_EX);
  if (ferry_allreduce(&slow_node, 1, FERRY_INT32, FERRY_MAX) || ferry_alloc(sizeof terms, NULL, &sums)) return 2;
  if (ferry_tasks_begin(41, &sums, 1, &pool)) return 2;
  if (me == 1) kill(-slow_node, SIGSTOP);
  if (me != 1) flock(life, LOCK_SH);
  refusals = me == 0 && !atoi(getenv("CONTROL"));
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    if (me == 1 && task == 40) kill(-slow_node, SIGCONT), raise(SIGKILL);
    ferry_accumulate((ferry_address){sums, 3, 0}, terms, sizeof terms, FERRY_DOUBLE, NULL, NULL);
  }
  ferry_tasks_report report = {sizeof report};
  ferry_tasks_progress(pool, &report);
  ferry_tasks_end(pool);
  ferry_get(terms, (ferry_address){sums, 3, 0}, sizeof *terms, NULL);
  dprintf(1, "the sum is %g, with %d repeats\n", terms[0], (int)report.repeated);
  ferry_finalize();
}
END
compile test
FERRY_LEASE=10s FERRY_TIMEOUT=1min FERRY_EXPEL=1h FERRY_MIRROR_WIDTH=1 \
  timeout -s INT -k 5 200 ferry run --nodes 6 --survive -- ./test &>log </dev/null
grep -q '^the sum is 41,' log || broken "the job failed"
grep -q ' with 1 repeats' log || fail "finished tasks were run again"
