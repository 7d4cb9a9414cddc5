#!/bin/bash
# A fence inside a task parks its sums, and the rank dies. No survivor has heap to deliver them, so one begins the task again, and
# then all die. The heirs must read the fenced sums, or be refused. With CONTROL=1 the survivors have their heap.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <fcntl.h>
#include <ferry.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>
enum { WORDS = 1 << 19, WRITER = 1, TARGET = 3 };
static double words[WORDS];
static void raise_flag(const char* name) { close(creat(name, 0600)); }
static void await_flag(const char* name) { while (access(name, F_OK)) usleep(5000); }
#define MUST(call) do { if (call) { dprintf(1, "%s\n", ferry_last_error()); exit(2); } } while (0)
static void* await_doom(void* none) { await_flag("repeat"), raise(SIGKILL); return none; }
static void leave_little_heap(void) {
  long kib = 0;
  char line[256];
  for (FILE* status = fopen("/proc/self/status", "r"); fgets(line, sizeof line, status);) sscanf(line, "VmData: %ld", &kib);
  setrlimit(RLIMIT_DATA, &(struct rlimit){(kib + 2048) * 1024, RLIM_INFINITY});
}
int main(void) {
  ferry_segment sums;
  const ferry_saved* saved;
  ferry_tasks pool;
  int64_t task;
  MUST(ferry_declare_inputs(NULL, 0)); MUST(ferry_init()); MUST(ferry_catch_up(NULL, &saved));
  MUST(saved ? ferry_saved_restore(saved, 0, &sums) : ferry_alloc(sizeof words, NULL, &sums));
  const ferry_address all = {sums, TARGET, 0};
  if (saved && ferry_rank_dead(ferry_rank())) {
    const ferry_status got = ferry_get(words, all, sizeof words, NULL);
    int wrong = 0;
    for (int i = 0; i < WORDS && got == FERRY_OK; ++i) wrong += words[i] != 1;
    dprintf(1, "heir %d: the get gave %s, and %d of %d fenced words are wrong\n", ferry_rank(), ferry_status_name(got), wrong, WORDS);
  }
  MUST(ferry_admit(&sums, 1, NULL, 0));
  MUST(ferry_barrier()); /* Keeps newcomers out of the pool. */
  MUST(ferry_tasks_begin(1, &sums, 1, &pool));
  pthread_t killer;
  pthread_create(&killer, NULL, await_doom, NULL);
  if (ferry_rank() == WRITER) {
    MUST(ferry_tasks_next(pool, &task));
    for (int i = 0; i < WORDS; ++i) words[i] = 1;
    raise_flag("task"), await_flag("paused");
    MUST(ferry_accumulate(all, words, sizeof words, FERRY_DOUBLE, NULL, NULL));
    dprintf(1, "the fence gave %s\n", ferry_status_name(ferry_fence()));
    raise_flag("fenced"), raise(SIGKILL);
  }
  if (ferry_rank() == TARGET) { /* The agent leads the node's process group. */
    await_flag("task");
    kill(getpgrp(), SIGSTOP), raise_flag("paused");
    for (int turn = 0; turn < 1000 && access("fenced", F_OK); ++turn) usleep(5000); /* The pool may lack room to park. */
    kill(getpgrp(), SIGCONT);
  }
  await_flag("fenced");
  if (!atoi(getenv("CONTROL"))) leave_little_heap();
  MUST(ferry_tasks_next(pool, &task));
  dprintf(1, "rank %d runs task %ld again\n", ferry_rank(), task);
  raise_flag("repeat"), sleep(60); /* It computes. */
}
END
compile test
FERRY_TIMEOUT=1min FERRY_LEASE=1min FERRY_EXPEL=10min timeout -k 5 120 ferry run --nodes 4 --survive -- ./test &>log </dev/null
grep -q '^the fence gave FERRY_OK' log && grep -q 'runs task 0 again' log && grep -q '^heir' log || broken "no heir has met a repeat"
! grep -q 'gave FERRY_OK, and [1-9]' log || fail "heirs get FERRY_OK, and lack fenced sums"
