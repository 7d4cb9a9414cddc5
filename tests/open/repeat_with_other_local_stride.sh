#!/bin/bash
# K48. A task is run again, and adds the same terms to the same places, but from a buffer with another stride. The pool
# ends with FERRY_ERR_TASK. Only a task that adds to other places should.
# Cause: receipt_after (lib/tasks/attempt.cpp) hashes the pieces, and Patch joins rows only if both sides are dense.
# Fix: in a pool, cut by the remote side alone. With the argument `control`, both runs have the same stride.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_tasks pool;
  int64_t task, terms[4] = {1, 1, 1, 1};
  if (ferry_init() || ferry_alloc(16, NULL, &s) || ferry_tasks_begin(1, &s, 1, &pool)) return 2;
  for (int run = 0; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0; ++run) {
    const ferry_shape shape = {2, {8, 2}, {0, run > 0 && argc == 1 ? 16 : 8}, {0, 8}};
    ferry_accumulate_strided((ferry_address){s, 0, 0}, terms, &shape, FERRY_INT64, NULL, NULL);
    if (run == 0 && (ferry_fence() || ferry_tasks_give_back(pool))) return 2;
  }
  const ferry_status status = ferry_tasks_end(pool);
  dprintf(1, "%s: the pool ended with %s\n", status ? "DEFECT" : "RIGHT", ferry_status_name(status));
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
timeout -s KILL 20 ferry run -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
