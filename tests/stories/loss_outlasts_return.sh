#!/bin/bash
# In a long task, rank 0 writes to rank 2's part of an unmirrored segment. Node 2 dies, is started again, and its rank joins the pool.
# The part stays lost: the fence or flush that covers the write says so, and so do later calls on the part, and the end of a pool
# that has it as an output. A segment that is made after the return works.
#
# CONTROL=1: the node stays away.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >put.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define EXPECT(wanted, call) expect(wanted, call, #call)
static void expect(ferry_status wanted, ferry_status status, const char* call) {
  if (status != wanted) dprintf(1, "WRONG: %s gave %s on rank %d\n", call, ferry_status_name(status), ferry_rank());
}
static void await(const char* file) {
  while (access(file, F_OK) != 0) usleep(10000);
}

int main(int, char** argv) {
  const char* way = argv[1];
  const int returns = argv[2][0] == '0', is_output = !strcmp(way, "output");
  ferry_segment memory[2], later;
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = 1};
  for (int i = 0; i < 2; ++i)
    if (saved ? ferry_saved_restore(saved, i, &memory[i]) : ferry_alloc(8, i ? NULL : &options, &memory[i])) return 2;
  ferry_tasks pool;
  ferry_admit(memory, 2, NULL, 0);
  ferry_tasks_begin(1, memory, is_output, &pool);
  ferry_tasks_unwatch(pool);
  if (ferry_rank() != 0) await("written");  // So that rank 0 gets the task.
  if (saved) fclose(fopen("back", "w"));
  if (ferry_rank() == 2 && !saved) sleep(1), kill(0, SIGKILL);
  int64_t value = 7;
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    const ferry_address there = {memory[0], 2, 0}, flag = {memory[1], 2, 0};
    ferry_request request;
    if (!strcmp(way, "atomic"))
      EXPECT(FERRY_OK, ferry_fetch_add(there, FERRY_INT64, 1, NULL, &request));
    else if (!is_output)
      EXPECT(FERRY_OK, ferry_put(there, &value, 8, NULL));
    fclose(fopen("written", "w"));
    if (returns) await("back");
    while (!returns && !ferry_rank_dead(2)) usleep(10000);
    sleep(1);
    if (is_output) continue;
    EXPECT(FERRY_ERR_LOST, strcmp(way, "flush") ? ferry_fence() : ferry_flush(2));
    EXPECT(FERRY_ERR_LOST, ferry_get(&value, there, 8, NULL));
    EXPECT(FERRY_ERR_LOST, ferry_put(there, &value, 8, NULL) ?: ferry_fence());
    EXPECT(FERRY_ERR_LOST, ferry_put_signal(there, &value, 8, flag, 1, FERRY_SIGNAL_SET));
    EXPECT(FERRY_ERR_LOST, ferry_scatter((ferry_addresses){memory[0], &there.rank, &there.offset, 1}, &value, 8));
  }
  EXPECT(is_output ? FERRY_ERR_LOST : FERRY_ERR_RANKS_FAILED, ferry_tasks_end(pool));
  EXPECT(FERRY_OK, ferry_alloc(8, &options, &later));
  if (returns) EXPECT(FERRY_OK, ferry_put((ferry_address){later, 2, 0}, &value, 8, NULL) ?: ferry_fence());
  if (ferry_rank() == 0) dprintf(1, "finished\n");
  ferry_finalize();
}
C
compile put
[[ $CONTROL == 1 ]] && restart=() || restart=(--restart-agents)
for way in fence flush atomic output; do
  rm -f written back
  timeout -k 5 60 ferry run --nodes 3 --survive "${restart[@]}" -- ./put $way "$CONTROL" >log.$way 2>&1 </dev/null
  grep -q '^finished' log.$way || broken "the job did not finish"
done
! grep WRONG log.* || fail "a loss was forgotten"
