#!/bin/bash
# A rank's agent is stopped. Its task would pass over a get that times out, keep the wrong value in a file that other nodes' tasks
# read, and lose its node. Neither the pool nor the event log can be told, so the rank's launcher reads its last word, and the
# pool fails. With FERRY_GIVE_UP the error is held, and the rank ends once its launcher says that its node has been expelled.
# With CONTROL=1 the agent runs until the node is killed.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>

static void stop_agent(void) {  // It leads the node's process group.
  char command[200];
  kill(getpgrp(), SIGSTOP);
  sprintf(command, "while grep -h ^State /proc/%d/task/*/status | grep -qv stopped; do sleep 0.05; done", getpgrp());
  if (system(command)) exit(2);
}

int main(void) {
  ferry_segment input, sum;
  ferry_tasks pool;
  FILE* file;
  int64_t value = 5;
  if (ferry_init() || ferry_alloc(8, NULL, &input) || ferry_alloc(8, NULL, &sum)) return 2;
  const int me = ferry_rank(), life = fileno(fopen("life", "a"));
  if (me == 2) flock(life, LOCK_EX);
  if (me == 0 && ferry_put((ferry_address){input, 0, 0}, &value, 8, NULL)) return 2;
  if (ferry_tasks_begin(1, &sum, 1, &pool)) return 2;
  if (me != 2) flock(life, LOCK_SH);
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    if (access("shared", F_OK)) {
      if (me == 2 && !atoi(getenv("CONTROL"))) stop_agent();
      value = 0;
      ferry_get(&value, (ferry_address){input, 0, 0}, 8, NULL);
      file = fopen("draft", "w"), fwrite(&value, 8, 1, file), fclose(file), rename("draft", "shared");
      if (me == 2) kill(0, SIGKILL);
    }
    file = fopen("shared", "r"), fread(&value, 8, 1, file), fclose(file);
    ferry_accumulate((ferry_address){sum, 0, 0}, &value, 8, FERRY_INT64, NULL, NULL);
  }
  const ferry_status end = ferry_tasks_end(pool);
  const int vouches = end == FERRY_OK || end == FERRY_ERR_UNPROTECTED || end == FERRY_ERR_RANKS_FAILED;
  if (ferry_get(&value, (ferry_address){sum, 0, 0}, 8, NULL) == FERRY_OK && vouches) dprintf(1, "the sum is %ld\n", (long)value);
  dprintf(1, "the end gave %s\n", ferry_status_name(end));
  ferry_finalize();
}
END
compile test
for patience in "" FERRY_GIVE_UP=5s; do
  rm -f shared
  env FERRY_TIMEOUT=5s $patience timeout -s INT -k 5 140 ferry run --nodes 3 --survive -- ./test &>log </dev/null
  grep -q '^the end gave' log || broken "the job failed"
  ! grep -q '^the sum is 0' log || fail "the pool vouches for a wrong sum"
  if ((CONTROL)); then
    grep -q '^the sum is 5' log || fail "the crash of a node has failed a sound pool"
  elif [[ $patience ]]; then
    grep -q 'rank 2 ends: .*its pool cannot be told' log || fail "the rank has not said why it ends"
  else
    [[ $(grep -c '^the end gave FERRY_ERR_TASK' log) == 2 ]] || fail "the rank has not been given its error in time"
  fi
done
