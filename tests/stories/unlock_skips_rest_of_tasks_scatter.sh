#!/bin/bash
# A visiting task scatters under a mutex while a target's agent is paused, until a call times out halfway. It then unlocks, which
# begins with a fence, and all ranks die. The heirs must read every scatter whole. With CONTROL=1 it calls ferry_fence first.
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
static void raise_flag(const char* name) { close(creat(name, 0600)); }
static void await_flag(const char* name) { while (access(name, F_OK)) usleep(10000); }
#define MUST(call) do { ferry_status s_; while ((s_ = (call)) == FERRY_ERR_TIMEOUT); \
                        if (s_) { dprintf(1, "%s\n", ferry_last_error()); exit(2); } } while (0)
int main(void) {
  ferry_segment s, locks;
  const ferry_saved* saved;
  ferry_tasks pool;
  MUST(ferry_declare_inputs(NULL, 0)); MUST(ferry_init()); MUST(ferry_catch_up(NULL, &saved));
  MUST(saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(8, NULL, &s));
  if (saved && ferry_rank_dead(ferry_rank())) {
    int64_t v[3];
    for (int r = 0; r < 3; ++r) MUST(ferry_get(v + r, (ferry_address){s, r, 0}, 8, NULL));
    dprintf(1, "heir reads %ld %ld %ld\n", v[0], v[1], v[2]);
  }
  MUST(ferry_admit(&s, 1, NULL, 0));
  MUST(ferry_alloc(8, NULL, &locks));
  const ferry_address mutex = {locks, 3, 0};
  MUST(ferry_barrier()); /* Keeps newcomers out of the pool. */
  MUST(ferry_tasks_begin(1, &s, 1, &pool)); MUST(ferry_tasks_unwatch(pool));
  if (ferry_rank() == 2) { /* The agent leads the node's process group. */
    await_flag("task");
    kill(getpgrp(), SIGSTOP), raise_flag("paused"), await_flag("late"), kill(getpgrp(), SIGCONT);
  } else if (ferry_rank() == 3) {
    int64_t task, ones[] = {1, 1, 1};
    const int ranks[] = {0, 1, 2};
    const size_t offsets[] = {0, 0, 0};
    MUST(ferry_tasks_next(pool, &task));
    ferry_status locked;
    while ((locked = ferry_lock(mutex)) == FERRY_ERR_UNREACHABLE);
    MUST(locked);
    raise_flag("task"), await_flag("paused");
    int accepted = 0;
    ferry_status status = FERRY_OK;
    while (status == FERRY_OK && accepted < 200) {
      status = ferry_scatter_accumulate((ferry_addresses){s, ranks, offsets, 3}, ones, FERRY_INT64, NULL);
      if (status != FERRY_OK && status != FERRY_ERR_TIMEOUT) MUST(status);
      ++accepted;
    }
    raise_flag("late");
    if (atoi(getenv("CONTROL"))) MUST(ferry_fence());
    ferry_status unlocked;
    while ((unlocked = ferry_unlock(mutex)) == FERRY_ERR_TIMEOUT || unlocked == FERRY_ERR_UNREACHABLE);
    MUST(unlocked);
    dprintf(1, "the last scatter gave %s\nfenced %d\n", ferry_status_name(status), accepted);
    raise_flag("fenced");
  }
  await_flag("fenced");
  raise(SIGKILL);
}
END
compile test
FERRY_TALLIES=1 FERRY_TIMEOUT=1s FERRY_LEASE=1min FERRY_EXPEL=10min timeout -k 5 120 ferry run --nodes 4 --survive -- ./test &>log </dev/null
count=$(sed -n 's/^fenced //p' log)
grep -q 'last scatter gave FERRY_ERR_TIMEOUT' log && grep -q '^heir reads' log || broken "no scatter has timed out, or no heir has read"
! grep '^heir reads' log | grep -qv " $count $count $count\$" || fail "fenced sums are missing"
