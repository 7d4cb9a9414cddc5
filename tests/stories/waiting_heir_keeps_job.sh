#!/bin/bash
# A newcomer waits for a sign of the other ranks before its entry point. All ranks are killed, so it is an heir and no sign
# comes. Its wait ends with an error, whether it polls or calls ferry_wait_until, and so the job ends.
# With CONTROL=1 it does not wait.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >heir.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  const ferry_saved* saved;
  int64_t sign = atoi(getenv("CONTROL"));
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(8, NULL, &s)) return 2;
  if (saved) dprintf(1, "an heir has come\n");
  while (saved && !sign && !ferry_get(&sign, (ferry_address){s, 0, 0}, 8, NULL)) usleep(100000);
  if (saved && !sign && ferry_rank_failed(0) + ferry_rank_failed(1) >= 0)  // It has been shown the deaths.
    ferry_wait_until((ferry_address){s, 0, 0}, FERRY_INT64, FERRY_EQ, 1, FERRY_ANY_RANK, FERRY_FOREVER, NULL);
  ferry_admit(&s, 1, NULL, 0);
  ferry_barrier();
  raise(SIGKILL);
}
END
compile heir
{ FERRY_GIVE_UP=10s ferry run --nodes 2 --survive -- ./heir; touch ended; } &>log </dev/null &
await 90 'grep -qs "an heir has come" log' || broken "there is no heir"
await 25 '[[ -e ended ]]' || fail "a job without ranks does not end"
