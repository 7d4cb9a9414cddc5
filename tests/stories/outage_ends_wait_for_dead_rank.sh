#!/bin/bash
# The launcher, which keeps the event log, is stopped, and then the last of ten ranks dies. Nobody can report that.
# The barrier of every other rank ends after FERRY_GIVE_UP, also far from it in the tree, and also in a group.
# With CONTROL=1 the launcher runs, and the barriers report the death.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char* file) {
  while (access(file, F_OK)) usleep(50000);
}

int main(void) {
  const int group[] = {6, 7, 8, 9};
  if (ferry_init() || ferry_barrier()) return 2;
  dprintf(1, "ready\n"), await("go");
  if (ferry_rank() == 9) raise(SIGKILL);
  const ferry_status status = ferry_rank() < 6 ? ferry_barrier() : ferry_barrier_group(group, 4);
  dprintf(1, "the barrier gave %s\n", ferry_status_name(status));
  if (status == FERRY_ERR_EXPELLED) await("over");  // Its exit would end the others' waits too.
  else if (ferry_rank() >= 6) ferry_barrier();
  ferry_finalize();
}
C
compile test
FERRY_GIVE_UP=1s FERRY_EXPEL=4s ferry run --nodes 10 --survive -- ./test >log 2>&1 </dev/null &
launcher=$!
await 90 "((\$(grep -sc '^ready' log) == 10))" || broken "the job did not start"
((CONTROL)) || { kill -STOP $launcher && await 30 "! grep -h ^State /proc/$launcher/task/*/status | grep -qv stopped"; } ||
  broken "the launcher did not stop"
touch go
((CONTROL)) && status=RANKS_FAILED || status=EXPELLED
await 120 "((\$(grep -c '^the barrier gave FERRY_ERR_$status' log) == 9))" || fail "not every wait has ended"
touch over
kill -CONT $launcher
wait $launcher || true
