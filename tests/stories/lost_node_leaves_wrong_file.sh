#!/bin/bash
# A task would pass over a get that fails because its own agent has died, and keep the wrong value in a file that other nodes'
# tasks read. The pool must not vouch for a wrong sum. With CONTROL=1 the agent lives.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >share.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>
int main(void) {
  ferry_segment input, sum;
  ferry_tasks pool;
  FILE* file;
  int64_t value = 5;
  if (ferry_init() || ferry_alloc(8, NULL, &input) || ferry_alloc(8, NULL, &sum)) return 2;
  const int life = fileno(fopen("life", "a"));
  if (ferry_rank() == 2) flock(life, LOCK_EX);
  if (ferry_put((ferry_address){input, 0, 0}, &value, 8, NULL) || ferry_tasks_begin(1, &sum, 1, &pool)) return 2;
  while (ferry_rank() != 2 && access("shared", F_OK) && flock(life, LOCK_SH | LOCK_NB)) usleep(10000);
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    if (access("shared", F_OK)) {
      if (ferry_rank() == 2 && !atoi(getenv("CONTROL"))) kill(getpgrp(), SIGKILL), sleep(1); /* The agent leads the group. */
      value = 0;
      ferry_get(&value, (ferry_address){input, 0, 0}, 8, NULL);
      file = fopen("draft", "w"), fwrite(&value, 8, 1, file), fclose(file), rename("draft", "shared");
    }
    file = fopen("shared", "r"), fread(&value, 8, 1, file), fclose(file);
    ferry_accumulate((ferry_address){sum, 0, 0}, &value, 8, FERRY_INT64, NULL, NULL);
  }
  const ferry_status end = ferry_tasks_end(pool);
  ferry_get(&value, (ferry_address){sum, 0, 0}, 8, NULL);
  if (ferry_rank() == 0) puts(value == 5 || end == FERRY_ERR_TASK ? "right" : "wrong");
  ferry_finalize();
}
END
compile share
timeout -s INT -k 5 60 ferry run --nodes 3 --survive -- ./share >log 2>&1 </dev/null
! grep -q '^wrong' log || fail "the pool vouches for a wrong sum"
grep -q '^right' log || broken "the job failed"
