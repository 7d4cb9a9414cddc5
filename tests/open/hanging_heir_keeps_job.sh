#!/bin/bash
# Both ranks are killed, and their heirs hang. The job still runs after five times FERRY_GIVE_UP. With CONTROL=1 they exit.
# Cause: nothing limits an heir's time, since one that hangs looks like one that is slow to save the only copy.
# See journal/bugs/waiting_heir_keeps_job.md.
# An heir that polls by anything but gets and ferry_wait_until, or ignores their errors, keeps the job too.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved) dprintf(1, "an heir has come\n");
  while (saved && !atoi(getenv("CONTROL"))) pause();
  if (ferry_admit(NULL, 0, NULL, 0) || ferry_barrier()) return 2;
  raise(SIGKILL);
}
END
compile test
{ FERRY_GIVE_UP=2s ferry run --nodes 2 --survive -- ./test; touch ended; } &>log </dev/null &
await 200 'grep -qs "an heir has come" log' || broken "there is no heir"
await 10 '[[ -e ended ]]' || fail "a job without ranks does not end"
