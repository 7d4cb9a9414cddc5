#!/bin/bash
# Rank 1 is killed in a pool, comes back, and joins that pool. While it is away, a wait for its signal gives FERRY_ERR_DEAD_RANK. Once it is at
# work, such a wait lasts until the signal comes, and ferry_rank_dead is false.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char* file) {
  while (access(file, F_OK) != 0) usleep(100);
}

int main(void) {
  if (access("killed", F_OK) == 0) await("missed");
  ferry_segment board;
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &board) : ferry_alloc(16, NULL, &board)) return 2;
  const ferry_address flag = {board, 0, 8};
  ferry_tasks pool;
  ferry_admit(&board, 1, NULL, 0);
  ferry_tasks_begin(0, NULL, 0, &pool);
  ferry_tasks_unwatch(pool);
  if (ferry_rank() == 0) {
    const ferry_status away = ferry_wait_until(flag, FERRY_INT64, FERRY_EQ, 1, 1, FERRY_FOREVER, NULL);
    fclose(fopen("missed", "w")), await("back");
    const ferry_status back = ferry_wait_until(flag, FERRY_INT64, FERRY_EQ, 1, 1, FERRY_FOREVER, NULL);
    dprintf(1, "%s, %s, dead: %d\n", ferry_status_name(away), ferry_status_name(back), ferry_rank_dead(1));
  } else if (saved) {
    fclose(fopen("back", "w")), sleep(2);
    ferry_put_signal((ferry_address){board, 0, 0}, &pool, 8, flag, 1, FERRY_SIGNAL_SET);
  } else if (ferry_rank() == 1) {
    fclose(fopen("killed", "w")), raise(SIGKILL);
  }
  ferry_tasks_end(pool);
  ferry_finalize();
}
C
compile test
timeout -k 5 90 ferry run --nodes 3 --survive -- ./test >log 2>&1 </dev/null
grep -q '^FERRY_ERR_DEAD_RANK, FERRY_OK, dead: 0' log || fail "a wait has mistaken one process of the rank for the other"
