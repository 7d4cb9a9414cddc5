#!/bin/bash
# Rank 1 waits in ferry_tasks_next for rank 0's last task. Its other thread meanwhile gets a word from a paused node, passes over the
# error, and keeps the wrong value in a file that the task reads. The pool must not end well with that sum.
# With CONTROL=1 the get fails just before rank 1 asks for a task.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static ferry_address input = {.rank = 2};
static void await(const char* name) { while (access(name, F_OK)) usleep(1000); }
static void* stage(void* unused) {
  int64_t value = 0;
  await("paused");
  if (ferry_get(&value, input, 8, NULL)) dprintf(1, "the get failed: %s\n", ferry_last_error());
  FILE* file = fopen("draft", "w");
  fwrite(&value, 8, 1, file), fclose(file), rename("draft", "staged");
  return unused;
}
int main(void) {
  const ferry_alloc_options one_copy = {sizeof one_copy, 1};
  ferry_address sum = {0};
  ferry_tasks pool;
  int64_t task, value = 5;
  pthread_t thread;
  if (ferry_init() || ferry_alloc(8, NULL, &sum.segment) || ferry_alloc(8, &one_copy, &input.segment)) return 2;
  const int me = ferry_rank();
  if ((me == 2 && ferry_put(input, &value, 8, NULL)) || ferry_tasks_begin(1, &sum.segment, 1, &pool)) return 2;
  if (me != 0) await("claimed");
  if (me == 1) pthread_create(&thread, NULL, stage, NULL), dprintf(1, "rank 1 is ready\n");
  if (me == 1 && atoi(getenv("CONTROL"))) await("staged");
  if (me == 2) dprintf(1, "the agent is %d\n", getpgrp()), await("resumed");
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    fclose(fopen("claimed", "w"));
    await("resumed");
    if (fread(&value, 8, 1, fopen("staged", "r")) != 1) return 2;
    ferry_accumulate(sum, &value, 8, FERRY_INT64, NULL, NULL);
  }
  const ferry_status end = ferry_tasks_end(pool);
  dprintf(1, "the end gave %s\n", ferry_status_name(end));
  if (end <= FERRY_ERR_RANKS_FAILED && !ferry_get(&value, sum, 8, NULL)) dprintf(1, "the sum is %d\n", (int)value);
  ferry_finalize();
}
END
compile test
timeout -s INT -k 5 140 ferry run --nodes 3 --survive -- ./test &>log </dev/null &
await 60 "grep -q '^the agent is' log && grep -q '^rank 1 is ready' log" || broken "the job has not begun"
sleep 3 # So that rank 1 has found no task left.
agent=$(sed -n 's/^the agent is //p' log)
kill -STOP "$agent"
await 60 "! grep -h ^State /proc/$agent/task/*/status | grep -qv stopped" || broken "the agent runs on"
touch paused
await 28 '[ -e staged ]' || broken "the get has not returned"
kill -CONT "$agent"
touch resumed
wait
grep -q '^the get failed' log && grep -q '^the end gave' log || broken "the get did not fail, or the job did"
! grep -q '^the sum is 0' log || fail "the pool vouches for a sum of 0, in place of 5"
