#!/bin/bash
# The launcher, which keeps the event log, is stopped for longer than FERRY_GIVE_UP, while one rank computes and the other
# waits for it in a barrier. Both nodes are healthy, and the barrier needs no log, so the waiter stays in the job.
# With CONTROL=1 the launcher runs.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (ferry_init() || ferry_barrier()) return 2;
  if (ferry_rank() == 0 && argv[1][0] == '0') kill(getppid(), SIGSTOP);
  for (int second = 0; ferry_rank() == 1 && second < 60 && access("over", F_OK); ++second) sleep(1);
  const ferry_status status = ferry_barrier();
  if (ferry_rank() == 0) dprintf(1, "the barrier gave %s\n", ferry_status_name(status));
  kill(getppid(), SIGCONT), fclose(fopen("over", "w"));
  ferry_finalize();
}
C
compile test
FERRY_GIVE_UP=1s FERRY_EXPEL=4s timeout -s KILL 100 ferry run --nodes 2 --survive -- ./test "$CONTROL" >log 2>&1 </dev/null
! grep -q '^the barrier gave FERRY_ERR_EXPELLED' log || fail "the wait for a rank that computes was given up"
grep -q '^the barrier gave FERRY_OK' log || broken "the job did not finish"
