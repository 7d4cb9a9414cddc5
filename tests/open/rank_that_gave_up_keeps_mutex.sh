#!/bin/bash
# Rank 0 holds a mutex, and gives up a barrier while the other node and the launcher are stopped. Its process stays. Both come back.
# Rank 1 cannot take the mutex over, and its wait for rank 0's signal runs to its limit. With CONTROL=1 rank 0 exits.
# Cause: the rank counts as failed only once it has gone. If that were at once, a job whose ranks all give up would end before they had read.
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
  ferry_segment s;
  ferry_status status;
  pid_t node = getpgrp();  // A node is a process group.
  if (ferry_init() || ferry_alloc(16, NULL, &s)) return 2;
  const ferry_address mutex = {s, 1, 0}, sign = {s, 1, 8};
  if ((ferry_rank() == 0 && ferry_lock(mutex)) || ferry_broadcast(&node, sizeof node, 1)) return 2;
  if (ferry_rank() == 1) fclose(fopen("ready", "w"));
  if (ferry_rank() == 0) {
    while (access("ready", F_OK)) usleep(10000);
    kill(getppid(), SIGSTOP), kill(-node, SIGSTOP);
    while ((status = ferry_barrier()) == FERRY_ERR_TIMEOUT) continue;
    dprintf(1, "barrier: %s\n", ferry_status_name(status));
    kill(-node, SIGCONT), kill(getppid(), SIGCONT), fclose(fopen("over", "w"));
    while (!atoi(getenv("CONTROL"))) pause();
    return 0;
  }
  while (access("over", F_OK)) usleep(10000);
  dprintf(1, "wait: %s\n", ferry_status_name(ferry_wait_until(sign, FERRY_INT64, FERRY_EQ, 1, 0, 3, NULL)));
  ferry_lock(mutex);
  dprintf(1, "lock: %s\n", ferry_last_error());
}
END
compile test
FERRY_TIMEOUT=8s FERRY_GIVE_UP=1s FERRY_EXPEL=4s ferry run --nodes 2 --survive -- ./test &>log </dev/null &
await 200 "grep -qs '^lock: ' log" && grep -q '^barrier: FERRY_ERR_EXPELLED' log || broken "rank 0 did not give up"
! grep -qE '^wait: FERRY_ERR_TIMEOUT|still holds' log || fail "a rank that has left the job is waited for"
