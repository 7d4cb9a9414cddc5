#!/bin/bash
# A thread keeps stopping one pool, and is preempted amid that call, while another ends the pool and begins the next.
# No stop may reach the next pool. With CONTROL=1 nothing is stopped.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#define _GNU_SOURCE
#include <ferry.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static _Atomic uint64_t overdue;
static atomic_int is_over, is_held;

static void hold(int number) { is_held = number, usleep(3000), is_held = 0; }  // As the kernel may, at any instruction.

static void* keep_stopping(void* unused) {
  while (!is_over)
    if (overdue != 0) ferry_tasks_stop((ferry_tasks){overdue});
  return unused;
}

int main(void) {
  pthread_t stopper;
  signal(SIGUSR1, hold);
  if (ferry_init() || pthread_create(&stopper, NULL, keep_stopping, NULL)) return 2;
  for (int round = 0; round < 300; ++round) {
    ferry_tasks pool;
    int64_t task, count = 0;
    if (ferry_tasks_begin(0, NULL, 0, &pool)) return 2;
    if (!atoi(getenv("CONTROL"))) overdue = pool.id;
    usleep(300), pthread_kill(stopper, SIGUSR1), usleep(300);
    if (ferry_tasks_end(pool) || ferry_tasks_begin(3, NULL, 0, &pool)) return 2;
    while (is_held) usleep(100);
    usleep(300);
    while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) ++count;
    if (ferry_tasks_end(pool) || count != 3) return puts("wrong"), 1;
  }
  is_over = 1;
  pthread_join(stopper, NULL);
  ferry_finalize();
  puts("right");
}
END
compile test
timeout -s INT -k 5 250 ferry run -- ./test &>log </dev/null
! grep -q '^wrong' log || fail "a stop of one pool has ended the next"
grep -q '^right' log || broken "the job failed"
