#!/bin/bash
# Threads of rank 1 run ahead during a pause of node 2, and so take all of a pool's room for tasks in hand. Long after the pause,
# a second thread of rank 0 comes, and is given none of the thousands of tasks that are left. With CONTROL=1 nothing is paused.
# Cause: a rank never hands back such room. See journal/bugs/late_thread_finds_pool_without_room.md.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { kRoom = 3 * 1024 + 1, kTasks = 4 * kRoom };
static ferry_tasks pool;
static ferry_address word = {.rank = 2};
static pid_t node;
static _Atomic int runs;

static void* run_ahead(void* unused) {
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    const int run = ++runs;
    if (run == 1) ferry_put(word, &task, sizeof task, NULL);  // All later tasks stay open behind it.
    if (run == kRoom) kill(-node, SIGCONT), ferry_fence();
    if (run == 2 * kRoom) symlink(".", "late");
    if (run > 2 * kRoom) usleep(2000);
  }
  return NULL;
}
static void* work(void* count) {
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0; ++*(int*)count) ++runs, usleep(2000);
  return NULL;
}
int main(void) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_segment output;
  pthread_t threads[3];
  node = getpgrp();  // A node is a process group.
  if (ferry_init() || ferry_alloc(8, &once, &word.segment) || ferry_alloc(8, NULL, &output) ||
      ferry_broadcast(&node, sizeof node, 2) || ferry_tasks_begin(kTasks, &output, 1, &pool))
    return 2;
  int first = 0, second = 0;
  if (ferry_rank() == 1) {
    if (*getenv("CONTROL") != '1') kill(-node, SIGSTOP), sleep(1);
    ferry_tasks_run_ahead(pool, 1024);
    for (int i = 0; i < 3; ++i) pthread_create(threads + i, NULL, run_ahead, NULL);
    for (int i = 0; i < 3; ++i) pthread_join(threads[i], NULL);
  } else if (ferry_rank() == 0) {
    for (char link; readlink("late", &link, 1) < 0;) usleep(1000);
    pthread_create(threads, NULL, work, &first);
    work(&second);
    pthread_join(threads[0], NULL);
    dprintf(1, "rank 0's threads ran %d and %d tasks\n", first > second ? first : second, first > second ? second : first);
  }
  ferry_tasks_end(pool);
  ferry_finalize();
}
END
compile test
FERRY_MIRROR_WIDTH=1 FERRY_TIMEOUT=10min FERRY_LEASE=10min FERRY_EXPEL=1h timeout -s KILL 200 ferry run --nodes 3 -- ./test &>log </dev/null
grep -q 'threads ran' log || broken "the job did not finish"
! grep -Eq 'ran [0-9]{3,} and 0 tasks' log || fail "a thread has stayed idle"
