#!/bin/bash
# One node of two is paused, and a rank of the other dies. Its neighbour must still read its own memory, which nobody has
# written, while the pause lasts. With CONTROL=1 nobody dies.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  int64_t groups[4] = {0}, value = 42;
  const int dies = !atoi(getenv("CONTROL"));
  if (ferry_init() || ferry_alloc(1 << 20, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 4, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 1) {
    kill(-groups[2], SIGSTOP);
    for (ferry_counters seen = {.size = sizeof seen}; seen.failovers < 4; usleep(10000)) ferry_node_counters(&seen);
    fclose(fopen("alone", "w"));
    if (dies) raise(SIGKILL);
  }
  if (ferry_rank() == 0) {
    while (access("alone", F_OK) != 0) usleep(10000);
    ferry_status status = FERRY_OK; /* Nothing tells when the death is on record, so it reads for three seconds. */
    for (int i = 0; i < 30 && status == FERRY_OK; ++i, usleep(100000))
      status = ferry_get(&value, (ferry_address){s, 0, 1 << 19}, 8, NULL);
    dprintf(1, "the get gave %s and %d\n", ferry_status_name(status), (int)value);
    kill(-groups[2], SIGCONT);
  }
  ferry_finalize();
}
END
compile test
FERRY_EXPEL=10min timeout -s KILL 150 ferry run --nodes 2 --ranks-per-node 2 --survive -- ./test &>log </dev/null
grep -q 'the get gave' log || broken "the job did not get as far as the get"
grep -qx 'the get gave FERRY_OK and 0' log || fail "healthy memory does not answer"
