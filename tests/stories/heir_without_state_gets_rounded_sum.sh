#!/bin/bash
# An entry point's state outgrows the room. An exact sum then leaves its range unnoticed, and all ranks are killed. The heirs are told
# of the lost state, and so not of the sum. They must be refused it, and still get other segments. A sum in range they must get.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char state[2 << 20];
int main(int argc, char** argv) {
  const ferry_alloc_options exact = {.size = sizeof exact, .sums = FERRY_SUMS_EXACT, .quantum = 1};
  ferry_segment s[2];
  const ferry_saved* saved;
  double sum = (1L << 53) - 4, plain = 42;
  pid_t mine = getpid(), pids[2];
  if (ferry_init()) return 2;
  const ferry_status status = ferry_catch_up(NULL, &saved);
  for (int i = 0; i < 2; ++i)
    if (saved ? ferry_saved_restore(saved, i, &s[i]) : ferry_alloc(i ? 8 << 20 : 8, i ? NULL : &exact, &s[i])) return 2;
  const ferry_address of_sum = {s[0], 0, 0}, of_plain = {s[1], 0, 0};
  if (saved) {
    plain = 0, ferry_get(&plain, of_plain, 8, NULL);
    const ferry_status got = ferry_get(&sum, of_sum, 8, NULL);
    return dprintf(1, "an heir has %s, %g and %s\n", ferry_status_name(status), plain, ferry_status_name(got)) < 0;
  }
  if (ferry_put(of_sum, &sum, 8, NULL) || ferry_put(of_plain, &plain, 8, NULL) || ferry_allgather(&mine, pids, sizeof mine)) return 2;
  if (ferry_admit(s, 2, state, 8) || ferry_admit(s, 2, state, sizeof state) || ferry_barrier()) return 2;
  if (ferry_rank() == 1) ferry_accumulate(of_sum, &(double){atof(argv[1])}, 8, FERRY_DOUBLE, NULL, NULL);
  for (const double before = sum; ferry_rank() == 0 && !ferry_get(&sum, of_sum, 8, NULL) && sum == before;) usleep(1000);
  for (int rank = 1; ferry_rank() == 0 && rank >= 0; --rank) kill(pids[rank], SIGKILL);
  for (;;) pause();
}
END
compile test

# heirs_get TERM STATUS
heirs_get() {
  FERRY_MEMORY=17MiB timeout -s INT -k 5 100 ferry run --nodes 2 --survive -- ./test "$1" &>log </dev/null
  grep -q 'an heir has FERRY_ERR_LOST' log || broken "no heir lacked the state"
  ! grep 'an heir has' log | grep -qv "42 and $2"
}
((CONTROL)) || heirs_get 5 FERRY_ERR_STATE || fail "an heir gets a rounded sum without a word"
heirs_get 1 FERRY_OK || fail "an heir is refused a sum that is in range"
