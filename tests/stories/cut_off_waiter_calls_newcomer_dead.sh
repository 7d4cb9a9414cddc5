#!/bin/bash
# Rank 1 is killed in a pool. Node 3 hears of that, and is then cut off from the event log, while a newcomer joins as rank 1. Rank 3's
# wait for the newcomer's signal must last until that comes.
#
# CONTROL=1: nothing is cut.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char* file) {
  while (access(file, F_OK) != 0) usleep(1000);
}

int main(void) {
  if (access("killed", F_OK) == 0) await("cut");
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = 1};
  ferry_segment board;
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &board) : ferry_alloc(16, &options, &board)) return 2;
  const ferry_address flag = {board, 3, 8};
  ferry_tasks pool;
  ferry_admit(&board, 1, NULL, 0);
  ferry_tasks_begin(0, NULL, 0, &pool);
  ferry_tasks_unwatch(pool);
  if (ferry_rank() == 3) {
    while (!ferry_rank_dead(1)) usleep(1000);
    dprintf(1, "agent %d\n", getpgrp());  // A node is a process group, which its agent leads.
    await("back");
    dprintf(1, "the wait: %s\n", ferry_status_name(ferry_wait_until(flag, FERRY_INT64, FERRY_EQ, 1, 1, FERRY_FOREVER, NULL)));
  } else if (saved) {
    fclose(fopen("back", "w")), await("mended");
    ferry_put_signal((ferry_address){board, 3, 0}, &pool, 8, flag, 1, FERRY_SIGNAL_SET);
  } else if (ferry_rank() == 1) {
    fclose(fopen("killed", "w")), raise(SIGKILL);
  }
  while (ferry_tasks_end(pool) == FERRY_ERR_TIMEOUT) continue;
  ferry_finalize();
}
C
compile test
FERRY_EXPEL=2min timeout -k 5 120 ferry run --nodes 4 --survive -- ./test >log 2>&1 </dev/null &
await 60 'grep -q ^agent log' || broken "rank 1 did not die"
if [[ $CONTROL == 0 ]]; then
  agent=$(awk '/^agent/ {print $2}' log)
  launcher=$(awk '/^PPid/ {print $2}' "/proc/$agent/status")
  ports_of() { ss -Hntp "${@:2}" | awk "/pid=$1,/"' {sub(/.*:/, "", $4); print $4}' | sort -u | paste -sd,; }
  store=$(ports_of "$launcher" -l)
  nft "table inet cut { chain in { type filter hook input priority 0; tcp dport { $store } tcp flags syn drop;
    tcp sport { $store } tcp dport { $(ports_of "$agent") } drop; }; }" || broken "the link could not be cut"
fi
touch cut
await 60 'test -e back' || broken "rank 1 did not come back"
sleep 3
nft flush ruleset
touch mended
wait
grep -q '^the wait: FERRY_OK' log || fail "a wait has taken a working newcomer for dead"
