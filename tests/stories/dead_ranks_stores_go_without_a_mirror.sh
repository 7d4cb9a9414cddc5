#!/bin/bash
# A rank stores through a write access to its own part, and dies in that access. The stores are gone, though no mirror could
# undo them: the job has one node, or the mirror's node crashes while the access is open.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
static char found[1 << 20];
int main(void) {
  ferry_address part = {.rank = 1};
  void* mine;
  if (ferry_init() || ferry_alloc(sizeof found, NULL, &part.segment)) return 2;
  if (ferry_rank() == 1) {
    if (ferry_access_begin(part, sizeof found, FERRY_WRITE, &mine)) return 2;
    memset(mine, 7, sizeof found);
  }
  ferry_barrier();
  if (ferry_rank() >= 2) kill(0, SIGKILL);
  if (ferry_size() > 2)
    while (!ferry_rank_failed(2) || !ferry_rank_failed(3)) ferry_barrier();
  if (ferry_rank() == 1) raise(SIGKILL);
  while (!ferry_rank_failed(1)) ferry_barrier();
  ferry_status status;
  while ((status = ferry_get(found, part, sizeof found, NULL)) == FERRY_ERR_UNREACHABLE) continue;
  if (status == FERRY_OK) dprintf(1, "the stores %s\n", memchr(found, 7, sizeof found) ? "stay" : "are gone");
  ferry_finalize();
}
END
compile test
for nodes in 1 2; do
  timeout -s KILL 120 ferry run --nodes "$nodes" --ranks-per-node 2 --survive -- ./test >log 2>&1 </dev/null
  grep -q 'the stores' log || broken "the job gave no result"
  grep -q 'are gone' log || fail "on $nodes node(s), a dead rank's stores have stayed"
done
