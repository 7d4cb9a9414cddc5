#!/bin/bash
# Tasks that add by turns to a hot and a cold block of one target take 8 times as long once the program has an entry point, and more
# across a network. So do those that alternate between a serial and a relaxed output. The sums are right.
# Cause: for heirs, a task's sum waits until the last one that went to its target by another shard is durable or parked
# (PieceWriter::wait_for_other_shards). Fix: let a sum name the one that it follows, and let heirs drop it without that.
# CONTROL=1: there is no ferry_admit.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#define MUST(call) do { if (call) { dprintf(1, "%s\n", ferry_last_error()); exit(2); } } while (0)
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec * 1e-9; }
static double best_pool(ferry_segment sums) {
  double best = 1e9;
  for (int turn = 0; turn < 3; ++turn) {
    const double began = now();
    const int64_t one = 1;
    ferry_tasks pool;
    MUST(ferry_tasks_begin(40, &sums, 1, &pool));
    for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
      unsigned dice = task;
      for (int i = 0; i < 400; ++i) {
        const ferry_address to = {sums, (task + i / 50) % ferry_size(), i % 2 ? rand_r(&dice) % 512 * 65536 : 0};
        MUST(ferry_accumulate(to, &one, 8, FERRY_INT64, NULL, NULL));
      }
    }
    MUST(ferry_tasks_end(pool));
    if (now() - began < best) best = now() - began;
  }
  return best;
}
int main(void) {
  ferry_segment sums;
  const ferry_saved* saved;
  MUST(ferry_declare_inputs(NULL, 0)); MUST(ferry_init()); MUST(ferry_catch_up(NULL, &saved));
  MUST(ferry_alloc(32 << 20, NULL, &sums));
  const double before = best_pool(sums);
  if (!atoi(getenv("CONTROL"))) MUST(ferry_admit(&sums, 1, NULL, 0));
  const double after = best_pool(sums);
  if (ferry_rank() == 0) dprintf(1, "%s: %.3f s, and then %.3f s\n", after > 4 * before ? "SLOW" : "FINE", before, after);
  return ferry_finalize();
}
END
compile test
timeout -k 5 200 ferry run --nodes 3 --survive -- ./test &>log </dev/null
! grep -q ^SLOW log || fail "an entry point slows the pool"
grep -q ^FINE log || broken "the job failed"
