#!/bin/bash
# ulimit -f leaves eight nodes little room. Six are drained, and the job fills the other two. It then allocates its first
# segment of exact sums, and begins its first pool. Each must work or be refused.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >fill.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  const ferry_alloc_options exact = {.size = sizeof exact, .sums = FERRY_SUMS_EXACT};
  ferry_segment spare, segment;
  ferry_tasks pool;
  if (ferry_init() || ferry_alloc(16 << 10, NULL, &spare)) return 2;
  while (access("drained", F_OK)) usleep(50000);
  while (ferry_alloc(16 << 10, NULL, &segment) == FERRY_OK) continue;
  if (ferry_free(spare)) return 2;
  fputs("full\n", stderr);
  if (ferry_alloc(8, &exact, &segment)) return 1;
  const ferry_status status = ferry_tasks_begin(0, &segment, 1, &pool);
  if (status == FERRY_OK ? ferry_tasks_end(pool) != FERRY_OK : status != FERRY_ERR_NO_MEMORY) return 1;
  return ferry_finalize() != FERRY_OK;
}
END
compile fill
(ulimit -f $((48 << 10)) && exec timeout 120 ferry run --nodes 8 --ranks-per-node 4 -- ./fill) &>log </dev/null &
job=$!
# shellcheck disable=SC2119
await_started && await_mirrors || broken "the job does not start"
name=$(jq -r .job log-status)
for node in 2 3 4 5 6 7; do ferry drain "$name" "$node" &>>log-drain || broken "node $node is not drained"; done
touch drained
await 60 'grep -q full log' || broken "the nodes are not filled"
wait "$job" || fail "the job did not get its sums"
