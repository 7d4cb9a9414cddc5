#!/bin/bash
# The program keeps a handle in the state of its entry point, and does not name that segment. Its ranks add into it in a phase,
# fence, and are all killed. An heir's get must have every term, and an access must have them or be refused.
# With CONTROL=1 the segment is named too.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(void) {
  ferry_segment sums = {0};
  const ferry_saved* saved;
  long block[512] = {1};
  pid_t mine = getpid(), pids[3];
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved) {
    memcpy(&sums, saved->state, sizeof sums);
    ferry_status status = ferry_get(block, (ferry_address){sums, 0, 0}, 8, NULL);
    dprintf(1, "an heir gets %s %ld\n", ferry_status_name(status), block[0]);
    long* view = NULL;
    status = ferry_access_begin((ferry_address){sums, 0, 0}, 8, FERRY_READ, (void**)&view);
    dprintf(1, "an heir sees %ld\n", status == FERRY_ERR_STATE ? 3000 : status ? -1 : *view);
    return 0;
  }
  if (ferry_allgather(&mine, pids, sizeof mine) || ferry_alloc(sizeof block, NULL, &sums)) return 2;
  if (ferry_admit(&sums, atoi(getenv("CONTROL")), &sums, sizeof sums) || ferry_accumulate_begin(sums)) return 2;
  for (int i = 0; i < 1000; ++i)
    if (ferry_accumulate((ferry_address){sums, 0, 0}, block, sizeof block, FERRY_INT64, NULL, NULL)) return 2;
  if (ferry_barrier()) return 2;
  for (int rank = 2; ferry_rank() == 0 && rank >= 0; --rank) kill(pids[rank], SIGKILL);
  for (;;) pause();
}
END
compile test
FERRY_INPUTS=none timeout -s INT -k 5 100 ferry run --nodes 3 --survive -- ./test &>log </dev/null
grep -q 'an heir sees' log || broken "there was no heir"
! grep 'an heir' log | grep -qvE '(gets FERRY_OK|sees) 3000$' || fail "an heir has missed fenced sums"
