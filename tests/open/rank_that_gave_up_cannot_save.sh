#!/bin/bash
# The launcher, which keeps the event log, is stopped, and one of two ranks dies. The other gives up a barrier. It can then
# neither read a segment that is in a phase, nor save one that is not. With CONTROL=1 it only gets that one.
# Cause: a save is a collective, and so is the fold of partial sums.
# Fix: see journal/bugs/partial_sums_out_of_reach.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void await(const char* file) {
  while (access(file, F_OK)) usleep(20000);
}

int main(void) {
  ferry_segment plain, sums;
  ferry_status status;
  int64_t word = 21;
  if (ferry_init() || ferry_alloc(8, NULL, &plain) || ferry_alloc(8, NULL, &sums) || ferry_accumulate_begin(sums)) return 2;
  if (ferry_accumulate((ferry_address){sums, 0, 0}, &word, 8, FERRY_INT64, NULL, NULL) || ferry_barrier()) return 2;
  dprintf(1, "ready\n"), await("go");
  if (ferry_rank() == 1) raise(SIGKILL);
  while ((status = ferry_barrier()) == FERRY_ERR_TIMEOUT) continue;
  dprintf(1, "barrier: %s\n", ferry_status_name(status)), await("healed");
  const int is_control = atoi(getenv("CONTROL"));
  while ((status = ferry_get(&word, (ferry_address){is_control ? plain : sums, 0, 0}, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
  dprintf(1, "get: %s\n", ferry_status_name(status));
  if (!is_control) dprintf(1, "save: %s\n", ferry_status_name(ferry_save(plain, "rescued")));
  dprintf(1, "done\n");
  ferry_finalize();
}
END
compile test
FERRY_GIVE_UP=1s FERRY_EXPEL=4s ferry run --nodes 2 --survive -- ./test &>log </dev/null &
launcher=$!
await 60 "((\$(grep -sc '^ready' log) == 2))" || broken "the job did not start"
kill -STOP $launcher
await 30 "! grep -h ^State /proc/$launcher/task/*/status | grep -qv stopped" || broken "the launcher did not stop"
touch go
await 80 "grep -q '^barrier: FERRY_ERR_EXPELLED' log" || broken "the rank has not given up"
kill -CONT $launcher
touch healed
await 60 "grep -q '^done' log" || broken "its calls have not ended"
! grep -qE '^(get|save): FERRY_ERR' log || fail "fenced data is out of reach"
