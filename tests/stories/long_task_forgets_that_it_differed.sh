#!/bin/bash
# Two runs of a task begin with different accumulates whose receipts have the same 32 bits, and then make the same one. The pool must
# see that they differ. With CONTROL=1 the runs are alike.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >runs.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
enum { WORDS = 1 << 20 };
static uint64_t scramble(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}
static int compare(const void* a, const void* b) { return *(uint64_t*)a < *(uint64_t*)b ? -1 : 1; }
int main(void) {
  static uint64_t found[WORDS];
  ferry_segment sums;
  ferry_tasks pool;
  const int64_t one = 1;
  if (ferry_init() || ferry_alloc(8 * WORDS, NULL, &sums) || ferry_tasks_begin(1, &sums, 1, &pool)) return 2;
  for (uint64_t i = 0; i < WORDS; ++i) { /* As Attempt::receipt_after. */
    const uint64_t words[] = {sums.id, FERRY_INT64, 8 * i, 0, (uint64_t)8 << 32 | 1};
    for (int j = 0; j < 5; ++j) found[i] = scramble(found[i] + words[j]);
    found[i] = found[i] << 32 | 8 * i;
  }
  qsort(found, WORDS, 8, compare);
  const uint64_t* twin = found;
  while (twin[0] >> 32 != twin[1] >> 32) ++twin;
  for (int64_t task, run = 0; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0; ++run) {
    const uint32_t offset = twin[run > 0 && !atoi(getenv("CONTROL"))];
    ferry_accumulate((ferry_address){sums, 0, offset}, &one, 8, FERRY_INT64, NULL, NULL);
    ferry_accumulate((ferry_address){sums, 0, 0}, &one, 8, FERRY_INT64, NULL, NULL);
    if (run == 0) ferry_tasks_give_back(pool);
  }
  printf("the end gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  ferry_finalize();
}
END
compile runs
timeout 100 ferry run -- ./runs >log 2>&1 </dev/null || broken "the job failed"
((CONTROL)) && right=FERRY_OK || right=FERRY_ERR_TASK
grep -q "gave $right" log || fail "the pool has misjudged its task"
