#!/bin/bash
# The launcher, which keeps the event log, is stopped, and so is one of two nodes. Nobody can expel that. A barrier
# ends after FERRY_GIVE_UP with an error that names the node.
# That rank then makes no further collective, and what it has fenced is there for the other.
# With CONTROL=1 nothing is stopped.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  ferry_segment s;
  pid_t node = getpgrp();  // A node is a process group.
  int64_t word = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  const ferry_address at = {s, 0, 0};
  if (ferry_rank() == 1 && ferry_put(at, &word, 8, NULL)) return 2;
  if (ferry_broadcast(&node, sizeof node, 1)) return 2;
  if (ferry_rank() == 0 && argv[1][0] == '0') {
    kill(getppid(), SIGSTOP), kill(-node, SIGSTOP);
    if (ferry_barrier()) dprintf(1, "first: %s\n", ferry_last_error());
    kill(-node, SIGCONT), kill(getppid(), SIGCONT);
  }
  if (ferry_rank() == 0) fclose(fopen("over", "w"));
  while (access("over", F_OK)) usleep(10000);
  const ferry_status status = ferry_barrier();
  word = 0, ferry_get(&word, at, 8, NULL);
  dprintf(1, "rank %d: %s, %d\n", ferry_rank(), ferry_status_name(status), (int)word);
  ferry_finalize();
}
C
compile test
FERRY_GIVE_UP=1s FERRY_EXPEL=4s timeout -s KILL 90 ferry run --nodes 2 --survive -- ./test "$CONTROL" >log 2>&1 </dev/null
((CONTROL)) && exec grep -q '^rank 1: FERRY_OK, 42' log
grep -q '^first: .*FERRY_GIVE_UP.*rank 1 (on node 1' log || fail "the barrier did not end, or did not say why"
grep -q '^rank 0: FERRY_ERR_EXPELLED' log || fail "the rank went on, out of step"
grep -qE '^rank 1: FERRY_(OK|ERR_RANKS_FAILED), 42' log || fail "the other rank could not go on"
