#!/bin/bash
# One task takes down every node that runs it. The pool gives it up while some rank is left, and all fenced data is still there.
# The same holds for one that kills only its rank.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment data, sum;
  ferry_tasks pool;
  int64_t word = 42;
  if (argc != 2 || ferry_init() || ferry_alloc(8, NULL, &data) || ferry_alloc(8, NULL, &sum)) return 2;
  if (ferry_put((ferry_address){data, ferry_rank(), 0}, &word, 8, NULL) || ferry_tasks_begin(20, &sum, 1, &pool)) return 2;
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    if (task == 7) {
      dprintf(1, "task 7 runs on node %d\n", ferry_node_of(ferry_rank()));
      kill(atoi(argv[1]) ? getpid() : 0, SIGKILL); /* A node is a process group. */
    }
    ferry_accumulate((ferry_address){sum, 0, 0}, &task, 8, FERRY_INT64, NULL, NULL);
  }
  const ferry_status end = ferry_tasks_end(pool);
  int whole = 0;
  for (int rank = 0; rank < ferry_size(); ++rank) whole += !ferry_get(&word, (ferry_address){data, rank, 0}, 8, NULL) && word == 42;
  dprintf(1, "the pool gave %s, and %d words are there\n", ferry_status_name(end), whole);
  ferry_finalize();
}
END
compile test
for nodes in 3 4 8; do
  for only_its_rank in 0 1; do
    timeout 100 ferry run --nodes "$nodes" --survive -- ./test "$only_its_rank" >log 2>&1 </dev/null
    grep -q "^the pool gave FERRY_ERR_TASK, and $nodes words are there" log || fail "a job of $nodes nodes has lost data"
  done
done
