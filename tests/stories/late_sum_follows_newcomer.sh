#!/bin/bash
# Node 6's agent stalls. Meanwhile rank 3 adds to rank 6's shard for sums, and its node crashes and comes back. Its newcomer joins the
# open pool. Once that has caught up, rank 6's sum must not change. The stall ends when rank 6 has read it, or else after 3 s.
#
# With CONTROL=1 the agent does not stall.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void tell(const char* name) { fclose(fopen(name, "w")); }
static void await(const char* name, int most_ms) {
  while (access(name, F_OK) && most_ms--) usleep(1000);
}
int main(void) {
  const ferry_alloc_options relaxed = {.size = sizeof relaxed, .sums = FERRY_SUMS_RELAXED};
  const ferry_saved* saved;
  ferry_segment sums;
  ferry_tasks pool;
  int64_t agent = getpgrp(), one = 1, first, later; /* A node is a process group, which its agent leads. */
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved) tell("caught_up"), pause();
  const int me = ferry_rank();
  if (ferry_alloc(8, &relaxed, &sums) || ferry_broadcast(&agent, 8, 6)) return 2;
  const ferry_address at = {sums, 6, 0};
  if (ferry_get(&first, at, 8, NULL) || ferry_admit(&sums, 1, NULL, 0) || ferry_tasks_begin(1, NULL, 0, &pool)) return 2;
  tell((char[]){'i', 'n', '0' + me, 0});
  if (me == 3) {
    for (int rank = 0; rank < ferry_size(); ++rank) await((char[]){'i', 'n', '0' + rank, 0}, -1);
    if (*getenv("CONTROL") == '0') kill(agent, SIGSTOP);
    tell("stalled"), usleep(20000);
    ferry_accumulate(at, &one, 8, FERRY_INT64, NULL, NULL), usleep(30000);
    kill(0, SIGKILL);
  }
  if (me == 2) await("stalled", -1), await("read", 3000), kill(agent, SIGCONT);
  if (me == 6) {
    await("caught_up", -1);
    if (ferry_get(&first, at, 8, NULL)) return 2;
    tell("read"), usleep(700000);
    if (ferry_get(&later, at, 8, NULL)) return 2;
    dprintf(1, "%s: after the newcomer came, the sum was %ld, and then %ld\n", first == later ? "RIGHT" : "WRONG", first, later);
  }
  pause();
}
END
compile test
for _ in 1 2 3; do
  rm -f in? stalled read caught_up log
  FERRY_LEASE=10min FERRY_EXPEL=1h FERRY_MIRROR_WIDTH=1 ferry run --nodes 8 --survive --restart-agents -- ./test &>log </dev/null &
  await 90 "grep -qs 'after the newcomer' log" || broken "rank 6 has read nothing"
  kill -KILL $! && wait $! 2>/dev/null
  ! grep -q ^WRONG log || fail "a dead process's sum has appeared after its newcomer had caught up"
done
