#!/bin/bash
# A node crashes and comes back, so its part of an unmirrored segment is lost. The program goes on putting scratch data
# to every rank that has not failed, so each ferry_admit gives FERRY_ERR_LOST. Then a rank of a healthy node is killed.
# An entry point must let its newcomer in all the same. CONTROL=1 leaves out the puts to the lost part.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"

cat >scratch.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  ferry_segment scratch;
  const ferry_saved* saved;
  int step = 0;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved) {
    ferry_saved_restore(saved, 0, &scratch);
    step = *(const int*)saved->state;
    ferry_saved_close(saved);
  } else {
    const ferry_alloc_options options = {.size = sizeof options, .unmirrored = 1};
    if (ferry_alloc(64, &options, &scratch)) return 2;
  }
  for (int is_first = 1;; ++step, is_first = 0) {
    ferry_status status, put = FERRY_OK;
    while ((status = ferry_admit(&scratch, 1, &step, sizeof step)) == FERRY_ERR_TIMEOUT) continue;
    if (status == FERRY_ERR_EXPELLED) pause();
    if (is_first) printf("rank %d is in %s, pid %d\n", ferry_rank(), saved ? "again" : "at first", getpid());
    for (int rank = 0; rank < (atoi(getenv("CONTROL")) ? 3 : 4); ++rank)
      if (!ferry_rank_failed(rank))
        put = ferry_put((ferry_address){scratch, rank, 8 * ferry_rank()}, &step, sizeof step, NULL);
    if (ferry_rank() == 0)
      printf("step %d: admit %s, last put %s, rank 1 %s\n", step, ferry_status_name(status), ferry_status_name(put),
             ferry_rank_failed(1) ? "failed" : "runs");
    fflush(stdout);
    usleep(100000);
  }
}
END
compile scratch
ferry run --nodes 4 --survive --restart-agents --pid-file pids -- ./scratch &>log &
await 60 "grep -qs 'step 5:' log && [[ -e pids ]]" || broken "the job has not begun"
kill -KILL -- "-$(grep -o '"group": *[0-9]*' pids | sed -n '4s/.*: *//p')"
await 60 "grep -q 'rank 3 is in again' log" || broken "rank 3 has not come back"
sleep 1
kill -KILL "$(sed -n 's/^rank 1 is in at first, pid //p' log)"
await 90 "grep -q 'rank 1 is in again' log || ((\$(grep -c 'rank 1 failed' log) >= 100))" || broken "the job stands still"
grep -q 'rank 1 is in again' log || fail "100 entry points have passed, and rank 1 has not come back"
