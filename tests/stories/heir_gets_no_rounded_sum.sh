#!/bin/bash
# Exact sums leave their range only when the end of their phase brings the partial sums home. All ranks are killed at some moment of
# that end, or just after it, so the program may never have seen FERRY_ERR_INEXACT. Their heirs must be refused the rounded totals.
# Sums that stay in range, as all do with CONTROL=1, must still be there once the phase has ended.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { N = 8192 * 3, kAdds = 101 };
static double all[N];
static pid_t pids[3];
static void kill_all(int number) { for (int rank = 2; rank >= 0; --rank) kill(pids[rank], SIGKILL); }
int main(int argc, char** argv) {
  const long total = (1L << 53) + (atoi(argv[2]) ? -1 : 1);
  ferry_segment s;
  const ferry_saved* saved;
  ferry_alloc_options options = {sizeof options};
  options.sums = FERRY_SUMS_EXACT, options.quantum = 1;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(sizeof all, &options, &s)) return 2;
  if (saved) {
    for (int at = 0; at < N; at += 8192) {
      const ferry_status status = ferry_get(all, (ferry_address){s, 0, 8 * at}, 8, NULL);
      dprintf(1, "an heir gets %s\n", status ? ferry_status_name(status) : (long)*all == total ? "the sum" : "another sum");
    }
    return 0;
  }
  const pid_t mine = getpid();
  for (int i = 0; i < N; ++i) all[i] = total - 3 * kAdds;
  if (ferry_put((ferry_address){s, ferry_rank(), 0}, all, sizeof all, NULL)) return 2;
  for (int i = 0; i < N; ++i) all[i] = 1;
  if (ferry_allgather(&mine, pids, sizeof mine) || ferry_admit(&s, 1, NULL, 0) || ferry_accumulate_begin(s)) return 2;
  for (int i = 0; i < kAdds; ++i)
    if (ferry_accumulate((ferry_address){s, 0, 0}, all, sizeof all, FERRY_DOUBLE, NULL, NULL)) return 2;
  if (ferry_barrier()) dprintf(1, "the program was told: %s\n", ferry_last_error());
  if (ferry_rank() == 0) signal(SIGALRM, kill_all), ualarm(atoi(argv[1]), 0);
  ferry_accumulate_end(s);
  if (ferry_rank() == 0) kill_all(0);
  for (;;) pause();
}
END
export FERRY_PHASE_EXACT=on FERRY_INPUTS=none
compile test
play() {
  timeout -s INT -k 5 100 ferry run --nodes 3 --survive -- ./test "$@" &>log </dev/null
  grep -q 'an heir gets' log || broken "there was no heir"
  ! grep -q 'was told' log || broken "the sums did not collect in partial sums"
  ! grep 'an heir gets' log | grep -qvE 'FERRY_ERR_STATE|the sum' || fail "an heir has read a rounded sum"
}
for microseconds in 0 {1..6000..401}; do play "$microseconds" "$CONTROL"; done
play 0 1
! grep -q FERRY_ERR_STATE log || fail "an heir was refused sums that are in range"
