#!/bin/bash
# A rank gives up a barrier while the other node and the launcher are stopped, and its process stays. Both come back.
# The other rank's later barriers do not wait for good for it.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  pid_t node = getpgrp();  // A node is a process group.
  if (ferry_init() || ferry_broadcast(&node, sizeof node, 1)) return 2;
  if (ferry_rank() == 0) {
    kill(getppid(), SIGSTOP), kill(-node, SIGSTOP);
    dprintf(1, "rank 0: %s\n", ferry_status_name(ferry_barrier()));
    kill(-node, SIGCONT), kill(getppid(), SIGCONT), fclose(fopen("over", "w"));
    for (;;) usleep(10000);
  }
  while (access("over", F_OK)) usleep(10000);
  ferry_status status;
  do status = ferry_barrier();
  while (status == FERRY_OK || status == FERRY_ERR_TIMEOUT);
  dprintf(1, "rank 1: %s\n", ferry_status_name(status));
  ferry_finalize();
}
C
compile test
FERRY_GIVE_UP=1s FERRY_EXPEL=4s timeout -s KILL 120 ferry run --nodes 2 --survive -- ./test >log 2>&1 </dev/null
grep -q '^rank 0: FERRY_ERR_EXPELLED' log || broken "rank 0 did not give up"
grep -q '^rank 1: FERRY_ERR_RANKS_FAILED' log || fail "the job waits for a rank that has left it"
