#!/bin/bash
# Ranks 2 and 3 share a node and a group's segment. Their node crashes when only one part has been brought up to date. Both come back
# as newcomers, and no member is left that could have heard of it. Their first save must be refused, and the next must work.
# With CONTROL=1 the group also has rank 1, which survives.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static ferry_status check(ferry_status status) {
  if (status != FERRY_OK && status != FERRY_ERR_RANKS_FAILED) dprintf(1, "error: %s\n", ferry_last_error()), exit(2);
  return status;
}
int main(void) {
  const int members = 2 + atoi(getenv("CONTROL")), group[] = {2, 3, 1};
  const ferry_saved* saved;
  ferry_segment data = {0};
  int64_t step = 1, parts[2];
  check(ferry_init());
  check(ferry_catch_up(NULL, &saved));
  const int me = ferry_rank(), is_member = me == 2 || me == 3 || (me == 1 && members == 3);
  ferry_status entered = FERRY_OK;
  if (saved != NULL) {
    check(ferry_saved_restore(saved, 0, &data));
  } else {
    if (is_member) {
      check(ferry_alloc_group(group, members, 8, NULL, &data));
      check(ferry_put((ferry_address){data, me, 0}, &step, 8, NULL));
      check(ferry_save(data, "save"));
    }
    check(ferry_admit(&data, 1, NULL, 0));
    ++step;
    if (me == 2) check(ferry_put((ferry_address){data, me, 0}, &step, 8, NULL)), check(ferry_fence());
    if (me == 2 || me == 3) dprintf(1, "ready\n");
    if (me == 2 || me == 3) for (;;) pause();
  }
  do usleep(20000), entered = check(ferry_admit(&data, 1, NULL, 0));
  while (ferry_rank_failed(2) || ferry_rank_failed(3));
  if (is_member) {
    const ferry_status status = ferry_save(data, "save");
    if (me == 2) dprintf(1, "the newcomer's ferry_admit gave %s, and ferry_save gave %s\n", ferry_status_name(entered), ferry_status_name(status));
    if (me == 2 && status != FERRY_OK) dprintf(1, "%s\n", ferry_last_error());
  }
  if (me == 2) {
    check(ferry_saved_open("save", FERRY_SAVED_ALONE, &saved));
    for (int i = 0; i < 2; ++i) check(ferry_saved_read(saved, 0, 2 + i, 0, &parts[i], 8));
    dprintf(1, "the save has the steps %d and %d\n", (int)parts[0], (int)parts[1]);
  }
  if (is_member) dprintf(1, "the next save gave %s\n", ferry_status_name(ferry_save(data, "save")));
  check(ferry_finalize());
}
END
compile test
timeout 200 ferry run --nodes 3 --ranks-per-node 2 --survive --restart-agents --pid-file pids -- ./test &>log </dev/null &
await 60 '(($(grep -c ready log) == 2))' || broken "the job did not start"
signal_to KILL node 1
wait $! || fail "the job has not ended well"
grep -q 'steps 1 and 1' log && grep -q 'ferry_save gave FERRY_ERR_NOT_SAVED' log || fail "half-done work has replaced a good save"
(($(grep -c 'next save gave FERRY_OK' log) == 2 + CONTROL)) || fail "the next save is refused too"
