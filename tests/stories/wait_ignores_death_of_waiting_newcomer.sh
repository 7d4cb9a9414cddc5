#!/bin/bash
# Rank 1 is killed, and so is its newcomer while it waits to be let in. The next one is admitted. Later rank 0 waits for
# a signal from rank 1, and rank 2 dies. The wait must go on, and end well.
# CONTROL=1: the first newcomer is not killed.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >wait.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static void die(int number) { (void)number, raise(SIGKILL); }
int main(void) {
  ferry_segment box;
  const ferry_saved* saved;
  if (!access("first", F_OK)) {
    if (*getenv("CONTROL") == '0' && !mkdir("second", 0700)) signal(SIGALRM, die), alarm(3);
    else mkdir("last", 0700);
  }
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  const int me = ferry_rank();
  if (saved) {
    if (ferry_saved_restore(saved, 0, &box)) return 2;
  } else {
    if (ferry_alloc(16, NULL, &box) || ferry_admit(&box, 1, NULL, 0)) return 2;
    if (me == 1) mkdir("first", 0700), die(0);
    while (access("last", F_OK)) usleep(20000);
  }
  do usleep(100000), ferry_admit(&box, 1, NULL, 0);
  while (ferry_rank_failed(1));
  if (ferry_barrier()) return 2;

  const ferry_address flag = {box, 0, 0}, data = {box, 0, 8};
  if (me == 2) sleep(2), die(0);
  if (me == 1) {
    while (!ferry_rank_dead(2)) usleep(20000);
    sleep(2);
    ferry_put_signal(data, &me, sizeof me, flag, 1, FERRY_SIGNAL_SET);
  }
  for (ferry_status status = FERRY_ERR_TIMEOUT; me == 0 && status;) {
    status = ferry_wait_until(flag, FERRY_INT64, FERRY_GE, 1, 1, FERRY_FOREVER, NULL);
    dprintf(1, "the wait gave %s %s\n", ferry_status_name(status), status ? ferry_last_error() : "");
  }
  ferry_finalize();
}
END
compile wait
timeout -s INT 90 ferry run --nodes 3 --survive -- ./wait &>log
grep -q 'gave FERRY_OK' log || broken "the signal never came"
! grep -q 'gave FERRY_ERR_DEAD_RANK' log || fail "a sender that lives was said to be dead"
