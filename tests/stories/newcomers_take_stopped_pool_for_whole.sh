#!/bin/bash
# All ranks stop a pool early, and are replaced after their first meeting. The newcomers cannot know of the stop, so their pool must
# not end well with tasks left out. With CONTROL=1 they are replaced before the meeting.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >stop.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void tell(const char* name) { fclose(fopen(name, "w")); }
static void await(const char* name) {
  while (access(name, F_OK) != 0) usleep(10000);
}

int main(void) {
  const int is_control = atoi(getenv("CONTROL"));
  const char* back[] = {"back0", "back1", "back2"};
  if (access("killed", F_OK) == 0 && !is_control) await("dealt");  // A newcomer's start takes a while.
  ferry_segment sum;
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &sum) : ferry_alloc(8, NULL, &sum)) return 2;
  const int me = ferry_rank();
  const ferry_address total = {sum, 0, 0};
  ferry_tasks pool;
  if (ferry_admit(&sum, 1, NULL, 0) || ferry_tasks_begin(100, &sum, 1, &pool)) return 2;
  if (saved) tell(back[me]), await("back0"), await("back2");

  int64_t task, value = 1;
  for (int runs = 1; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0; ++runs) {
    ferry_accumulate(total, &value, 8, FERRY_INT64, NULL, NULL);
    if (saved || runs < 3) continue;
    ferry_tasks_stop(pool);
    if (me == 1) tell("killed"), raise(SIGKILL);
    if (runs == 3 && fork() == 0) await("back1"), kill(getppid(), SIGKILL), _exit(0);
    if (runs > 3) tell("dealt");
    if (runs > 3 || is_control) await("never");
  }
  const ferry_status end = ferry_tasks_end(pool);
  if (ferry_get(&value, total, 8, NULL)) return 2;
  printf("result of %s %d: %s with %d tasks\n", saved ? "newcomer" : "rank", me, ferry_status_name(end), (int)value);
  fflush(stdout);
  ferry_finalize();
}
C
compile stop
timeout 60 ferry run --nodes 3 --survive -- ./stop >log 2>&1
[[ $(grep -c '^result of newcomer' log) == 3 ]] || broken "the three newcomers did not end the pool"
if grep '^result' log | grep -qv -e 'with 100 tasks' -e FERRY_ERR_TASK; then
  fail "the pool ended well without most of its tasks, though no survivor had stopped it"
fi
grep '^result' log
