#!/bin/bash
# All ranks are killed at some moment of the end of a phase, or of a pool with exact sums. Their heirs get every term once, also where
# the total is 0. Only once the partial sums have been freed may they be refused. With CONTROL=1 the ranks die long after that end.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { kWords = 8192, kBlocks = 8, N = kWords * kBlocks + 100 };
static double all[N];
static pid_t pids[16];
static void kill_all(int number) { for (int r = ferry_size() - 1; r >= 0; --r) kill(pids[r], SIGKILL); }
int main(int argc, char** argv) {
  ferry_segment s;
  const ferry_saved* saved;
  const int is_pool = atoi(argv[2]) & 1, cancels = atoi(argv[2]) & 2;
  ferry_alloc_options o = {sizeof o};
  o.sums = FERRY_SUMS_RELAXED;  // Serial sums of doubles never collect.
  if (is_pool) o.sums = FERRY_SUMS_EXACT, o.quantum = 1. / 1024;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(sizeof all, &o, &s)) return 2;
  const int n = ferry_size();
  if (saved) {
    for (int r = 0; r < n; ++r) {
      const ferry_status status = ferry_get(all, (ferry_address){s, r, 24}, sizeof all - 24, NULL);
      int wrong = 0;
      for (int i = 3; i < N && !status; ++i) wrong += all[i - 3] != (cancels ? 0 : i * (21. * n + 1));
      dprintf(1, "an heir gets %s, %d wrong\n", ferry_status_name(status), wrong);
    }
    return 0;
  }
  pids[ferry_rank()] = getpid();
  for (int r = 0; r < n; ++r) if (ferry_broadcast(&pids[r], sizeof *pids, r)) return 2;
  for (int i = 0; i < N; ++i) all[i] = cancels ? -21. * n * i : i;
  if (ferry_put((ferry_address){s, ferry_rank(), 0}, all, sizeof all, NULL)) return 2;
  for (int i = 0; i < N; ++i) all[i] = i;
  if (ferry_admit(&s, 1, NULL, 0)) return 2;
  ferry_tasks pool;
  if (is_pool) {
    if (ferry_tasks_begin(21 * n, &s, 1, &pool)) return 2;
    for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;)
      for (int r = 0; r < n; ++r) ferry_accumulate((ferry_address){s, r, 0}, all, sizeof all, FERRY_DOUBLE, NULL, NULL);
  } else {
    if (ferry_accumulate_begin(s)) return 2;
    for (int i = 0; i < 21 * n; ++i)
      if (ferry_accumulate((ferry_address){s, i % n, 0}, all, sizeof all, FERRY_DOUBLE, NULL, NULL)) return 2;
    if (ferry_barrier()) return 2;
  }
  if (ferry_rank() == 0) signal(SIGALRM, kill_all), ualarm(atoi(argv[1]), 0);
  is_pool ? ferry_tasks_end(pool) : ferry_accumulate_end(s);
  for (;;) pause();
}
END
export FERRY_PHASE_EXACT=on # Nor do exact ones without it.
compile test
for microseconds in {1..12000..301}; do
  timeout -s INT -k 5 100 ferry run --nodes 3 --survive -- ./test $((microseconds + CONTROL * 500000)) $((microseconds % 4)) &>log </dev/null
  grep -q 'an heir gets' log || broken "there was no heir"
  ! grep 'an heir gets' log | grep -qvE 'FERRY_(OK|ERR_STATE), 0 wrong' || fail "an heir has read wrong sums"
done
