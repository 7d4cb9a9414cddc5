#!/bin/bash
# Rank 1 is killed while its agent dials the stalled node 2 for it. The stall ends as its newcomer starts, or once that is at
# work. Either way the newcomer gets no socket that it has not asked for, and does its share. With CONTROL=1 there is no stall.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >gets.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  static char block[65536];
  ferry_segment input;
  const ferry_saved* saved;
  if (access("go", F_OK) == 0) dprintf(1, "the newcomer starts\n");
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return puts(ferry_last_error()), 2;
  if (saved ? ferry_saved_restore(saved, 0, &input) : ferry_alloc(sizeof block, NULL, &input)) return 2;
  setlinebuf(stdout);
  ferry_tasks pool;
  ferry_admit(&input, 1, NULL, 0);
  ferry_tasks_begin(1000, NULL, 0, &pool);
  if (saved) puts("the newcomer works"), fclose(fopen("back", "w"));
  while (ferry_rank() != 1 && access("back", F_OK) != 0) usleep(1000);
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0; usleep(10000)) {
    if (ferry_rank() == 1 && !saved) {
      fclose(fopen("ready", "w"));
      while (access("go", F_OK) != 0) usleep(1000);
      ferry_get(block, (ferry_address){input, 2, 0}, sizeof block, NULL);
      pause();  // It is killed in that get, or here.
    }
    if (ferry_get(block, (ferry_address){input, task < 500 ? 0 : 3, 0}, sizeof block, NULL))
      printf("rank %d: %s\n", ferry_rank(), ferry_last_error());
  }
  printf("rank %d: the pool ends with %s\n", ferry_rank(), ferry_status_name(ferry_tasks_end(pool)));
  ferry_finalize();
}
C
compile gets
for moment in works starts; do
  rm -f ready go back
  ferry run --nodes 4 --survive --pid-file pids -- ./gets >log 2>&1 </dev/null &
  await 60 "[[ -e ready && -e pids ]]" || broken "the job did not begin"
  node=$(grep -o '"group":[0-9]*' pids | sed -n '3s/.*://p') rank=$(grep -o '"ranks":\[[0-9]*' pids | sed -n '2s/.*\[//p')
  ((CONTROL)) || kill -STOP -- "-$node"
  touch go
  sleep 0.1
  kill -KILL "$rank"
  await 4 "grep -q 'the newcomer $moment' log" # A dial lasts for 5 s at most.
  kill -CONT -- "-$node"
  await 60 "[[ -e back ]] || grep -q 'only once' log"
  [[ -e back ]] || fail "the newcomer could not join"
  wait $! || fail "the job has ended with $?"
  [[ $(grep -c 'the pool ends with FERRY_ERR_RANKS_FAILED' log) == 4 ]] || fail "the pool has failed"
done
