#!/bin/bash
# A newcomer waits for a sign of the other ranks before its entry point. All ranks are killed, so it is an heir and no sign
# comes. The job stays until somebody ends it.
# Cause: nothing limits an heir's time, since it may be copying what cannot be replaced.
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
  ferry_admit(&s, 1, NULL, 0);
  ferry_barrier();
  raise(SIGKILL);
}
END
compile heir
{ FERRY_GIVE_UP=10s ferry run --nodes 2 --survive -- ./heir; touch ended; } &>log </dev/null &
await 90 'grep -qs "an heir has come" log' || broken "there is no heir"
await 25 '[[ -e ended ]]' || fail "a job without ranks does not end"
