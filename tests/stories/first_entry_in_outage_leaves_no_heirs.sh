#!/bin/bash
# The launcher, which keeps the event log, is stopped while the ranks pass their first entry point. It goes on, they pass another, and all
# are killed. Heirs come, and read what was fenced. With CONTROL=1 the launcher runs.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >steps.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char* say, const char* file) {
  for (dprintf(1, "%s\n", say); access(file, F_OK);) usleep(20000);
}

int main(void) {
  ferry_segment s;
  const ferry_saved* saved;
  int64_t word = 42;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(8, NULL, &s)) return 2;
  if (saved) return word = 0, ferry_get(&word, (ferry_address){s, 0, 0}, 8, NULL), dprintf(1, "an heir has %ld\n", word) < 0;
  if (ferry_put((ferry_address){s, 0, 0}, &word, 8, NULL) || ferry_barrier()) return 2;
  await("ready", "enter");
  if (ferry_admit(&s, 1, NULL, 0) || ferry_barrier()) return 2;
  await("entered", "die");
  if (ferry_admit(&s, 1, NULL, 0) || ferry_barrier()) return 2;
  raise(SIGKILL);
}
END
compile steps
FERRY_LEASE=1s FERRY_EXPEL=10min ferry run --nodes 2 --survive -- ./steps &>log </dev/null &
launcher=$!
await 60 "((\$(grep -sc '^ready' log) == 2))" || broken "the job did not start"
((CONTROL)) || kill -STOP $launcher
sleep 4 # The agents miss the log after a lease.
touch enter
await 90 "((\$(grep -c '^entered' log) == 2))" || broken "the ranks have not passed their entry point"
kill -CONT $launcher
touch die
await 90 "grep -q 'no rank survived' log" || broken "the job has not ended"
grep -q 'an heir has 42' log || fail "there was no heir"
