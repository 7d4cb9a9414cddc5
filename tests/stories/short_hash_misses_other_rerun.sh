#!/bin/bash
# A task is given back, and its second run adds to another offset. The pool must fail, even though the hashes of the two places
# have the same lower half.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
enum { WORDS = 1 << 19 };
static uint64_t scramble(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}
/* As Attempt::receipt_after, for one word of rank 0. */
static uint64_t hash(ferry_segment s, uint64_t offset) {
  const uint64_t words[] = {s.id, FERRY_INT64, offset, 0, 8ull << 32 | 1};
  uint64_t sum = 0;
  for (int i = 0; i < 5; ++i) sum = scramble(sum + words[i]);
  return sum;
}
static int order(const void* a, const void* b) { return (*(uint64_t*)a > *(uint64_t*)b) - (*(uint64_t*)a < *(uint64_t*)b); }
int main(void) {
  static uint64_t keys[WORDS];
  ferry_segment s, runs;
  ferry_tasks pool;
  int64_t one = 1, run, pair = 0;
  if (ferry_init() || ferry_alloc(8 * WORDS, NULL, &s) || ferry_alloc(8, NULL, &runs)) return 2;
  for (uint64_t i = 0; i < WORDS; ++i) keys[i] = hash(s, 8 * i) << 32 | 8 * i;
  qsort(keys, WORDS, 8, order);
  while (pair < WORDS - 2 && (keys[pair] ^ keys[pair + 1]) >> 32) ++pair;
  if (ferry_tasks_begin(1, &s, 1, &pool)) return 2;
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    ferry_fetch_add((ferry_address){runs, 0, 0}, FERRY_INT64, 1, &run, NULL);
    ferry_accumulate((ferry_address){s, 0, (uint32_t)keys[pair + run]}, &one, 8, FERRY_INT64, NULL, NULL);
    if (run == 0) ferry_tasks_give_back(pool);
  }
  dprintf(1, "the pool gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  ferry_finalize();
}
END
compile test
for nodes in 1 2; do
  timeout -k 5 100 ferry run --nodes $nodes -- ./test >log 2>&1 </dev/null
  grep -q '^the pool gave' log || broken "the job failed"
  grep -q '^the pool gave FERRY_ERR_TASK' log || fail "on $nodes nodes, a run that differs has gone unnoticed"
done
