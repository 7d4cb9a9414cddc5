#!/bin/bash
# A visiting task scatters while a target's agent is paused, until a call times out halfway. Then another thread fences, or the task
# is given back before a fence, and all ranks die. The heirs must read every scatter whole. In a third job the task is given back
# while another thread fences, and is run again, and the pool must count each scatter once. With CONTROL=1 the task fences first.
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
#include <string.h>
#include <unistd.h>
static void raise_flag(const char* name) { close(creat(name, 0600)); }
static void await_flag(const char* name) { while (access(name, F_OK)) usleep(10000); }
#define MUST(call) do { ferry_status s_; while ((s_ = (call)) == FERRY_ERR_TIMEOUT || s_ == FERRY_ERR_UNREACHABLE); \
                        if (s_) { dprintf(1, "%s\n", ferry_last_error()); exit(2); } } while (0)
static ferry_segment s;
static void* fence(void* none) { MUST(ferry_fence()); return none; }
static ferry_status scatter(void) {
  const int64_t ones[] = {1, 1, 1};
  const int ranks[] = {0, 1, 2};
  const size_t offsets[] = {0, 0, 0};
  return ferry_scatter_accumulate((ferry_addresses){s, ranks, offsets, 3}, ones, FERRY_INT64, NULL);
}
static ferry_status accepted(ferry_status status) { return status == FERRY_ERR_TIMEOUT ? FERRY_OK : status; }
static void show_sums(void) {
  int64_t v[3];
  for (int r = 0; r < 3; ++r) MUST(ferry_get(v + r, (ferry_address){s, r, 0}, 8, NULL));
  dprintf(1, "sums %ld %ld %ld\n", v[0], v[1], v[2]);
}
int main(int argc, char** argv) {
  const ferry_saved* saved;
  ferry_tasks pool;
  int64_t task;
  int count = 0;
  MUST(ferry_declare_inputs(NULL, 0)); MUST(ferry_init()); MUST(ferry_catch_up(NULL, &saved));
  MUST(saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(8, NULL, &s));
  if (saved && ferry_rank_dead(ferry_rank())) show_sums();
  MUST(ferry_admit(&s, 1, NULL, 0));
  MUST(ferry_barrier()); /* Keeps newcomers out of the pool. */
  MUST(ferry_tasks_begin(1, &s, 1, &pool)); MUST(ferry_tasks_unwatch(pool));
  if (ferry_rank() == 2) { /* The agent leads the node's process group. */
    await_flag("task");
    kill(getpgrp(), SIGSTOP), raise_flag("paused"), await_flag("late"), kill(getpgrp(), SIGCONT);
  } else if (ferry_rank() == 3) {
    MUST(ferry_tasks_next(pool, &task));
    raise_flag("task"), await_flag("paused");
    ferry_status status = FERRY_OK;
    for (; status == FERRY_OK && count < 200; ++count) MUST(accepted(status = scatter()));
    const int has_thread = strcmp(argv[1], "give_back"), gives_back = strcmp(argv[1], "thread");
    pthread_t other;
    if (atoi(getenv("CONTROL"))) raise_flag("late"), fence(NULL);
    if (has_thread) pthread_create(&other, NULL, fence, NULL);
    if (gives_back) MUST(ferry_tasks_give_back(pool));
    raise_flag("late");
    if (has_thread) pthread_join(other, NULL);
    else fence(NULL);
    dprintf(1, "the last scatter gave %s\nfenced %d\n", ferry_status_name(status), count);
    raise_flag("fenced");
  }
  await_flag("fenced");
  if (strcmp(argv[1], "repeat")) raise(SIGKILL);
  while (ferry_rank() == 3) {
    MUST(ferry_tasks_next(pool, &task));
    if (task < 0) break;
    for (int turn = 0; turn < count; ++turn) MUST(accepted(scatter()));
  }
  MUST(ferry_tasks_end(pool));
  show_sums();
  MUST(ferry_finalize());
}
END
compile test
for how in thread give_back repeat; do
  mkdir "/run/scene/$how" && cd "/run/scene/$how" || exit 2
  FERRY_TALLIES=1 FERRY_TIMEOUT=1s FERRY_LEASE=1min FERRY_EXPEL=10min \
    timeout -k 5 90 ferry run --nodes 4 --survive -- ../test "$how" &>log </dev/null
  count=$(sed -n 's/^fenced //p' log)
  grep -q 'last scatter gave FERRY_ERR_TIMEOUT' log && grep -q '^sums' log || broken "$how: no scatter has timed out, or nobody has read"
  ! grep '^sums' log | grep -qv " $count $count $count\$" || fail "$how: the sums are not those that were fenced"
done
