#!/bin/bash
# In a pool that newcomers may join, rank 1 is dead and the event log is down. Only the log can say that it is not back. A wait for it
# with a limit of 0 does not sit out FERRY_TIMEOUT for that answer, and a loop of such waits gets FERRY_ERR_DEAD_RANK once the log is back.
#
# CONTROL=1: the log stays up.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = 1};
  ferry_segment box;
  const ferry_saved* saved;
  ferry_tasks pool;
  if (argc != 2 || ferry_init() || ferry_catch_up(NULL, &saved) || ferry_alloc(8, &options, &box)) return 2;
  if (ferry_admit(&box, 1, NULL, 0) || ferry_tasks_begin(0, NULL, 0, &pool) || ferry_tasks_unwatch(pool)) return 2;
  if (ferry_rank() == 1) _exit(0);
  if (ferry_rank() == 0) {
    while (!ferry_rank_dead(1)) usleep(1000);
    if (argv[1][0] == '0') kill(getppid(), SIGSTOP), sleep(1);  // The launcher keeps the log.
    const time_t began = time(NULL);
    ferry_status status = ferry_wait_until((ferry_address){box, 0, 0}, FERRY_INT64, FERRY_EQ, 1, 1, 0, NULL);
    dprintf(1, "one look gave %s after %ld s\n", ferry_status_name(status), time(NULL) - began);
    kill(getppid(), SIGCONT);
    while (status == FERRY_ERR_TIMEOUT) status = ferry_wait_until((ferry_address){box, 0, 0}, FERRY_INT64, FERRY_EQ, 1, 1, 0, NULL);
    dprintf(1, "the loop gave %s\n", ferry_status_name(status));
  }
  while (ferry_tasks_end(pool) == FERRY_ERR_TIMEOUT) continue;
  ferry_finalize();
}
C
compile test
timeout -k 5 90 ferry run --nodes 3 --survive -- ./test "$CONTROL" >log 2>&1 </dev/null
grep -q '^one look' log || broken "the job did not finish"
grep -q '^the loop gave FERRY_ERR_DEAD_RANK' log || fail "the loop was never told"
((CONTROL)) || grep -q '^one look gave FERRY_ERR_TIMEOUT after [0-4] s' log || fail "the wait has outlasted its limit"
