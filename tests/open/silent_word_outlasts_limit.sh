#!/bin/bash
# The node of an unmirrored word is paused. A ferry_wait_until with a short limit sits out FERRY_TIMEOUT.
# Cause: its first look is a whole get. To cut that short needs a status that says so. With CONTROL=1 the node runs, and the loop ends by its count.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  const int pauses = argv[1][0] == '0';
  ferry_segment s;
  pid_t node = getpgrp();  // A node is a process group.
  if (ferry_init() || ferry_alloc(8, &once, &s) || ferry_broadcast(&node, sizeof node, 1)) return 2;
  if (ferry_rank() == 0) {
    if (pauses) kill(-node, SIGSTOP);
    for (int64_t seen = 0; pauses && seen != -1;)  // A signal takes a while. A wait for another value counts apart.
      seen = -1, ferry_wait_until((ferry_address){s, 1, 0}, FERRY_INT64, FERRY_EQ, 2, 1, 0.1, &seen);
    int unanswered = 0;
    ferry_status status = FERRY_ERR_TIMEOUT;
    for (int waits = 0; status == FERRY_ERR_TIMEOUT && waits < 40; ++waits) {
      int64_t seen = -1;
      status = ferry_wait_until((ferry_address){s, 1, 0}, FERRY_INT64, FERRY_EQ, 1, 1, 0.1, &seen);
      unanswered += status == FERRY_ERR_TIMEOUT && seen == -1;
    }
    dprintf(1, "%s after %d unanswered waits\n", ferry_status_name(status), unanswered);
    kill(-node, SIGCONT);
  }
  ferry_finalize();
}
C
compile test
FERRY_TIMEOUT=4s FERRY_EXPEL=10min timeout -s KILL 90 ferry run --nodes 2 --survive -- ./test "$CONTROL" >log 2>&1 </dev/null
grep -q 'unanswered waits' log || broken "the job did not finish"
((CONTROL)) || grep -q '^FERRY_ERR_UNREACHABLE after 3 ' log || fail "a wait outlasted its limit, or the loop was never told"
