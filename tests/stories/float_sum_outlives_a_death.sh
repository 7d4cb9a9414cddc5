#!/bin/bash
# Ranks die one by one, at any point of long floating-point sums in which large terms cancel. Each counts wholly or not at all.
# Before that, one rank has no memory for a sum, and then passes another type. All get the same error, and keep their values.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >program.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>
enum { kCount = 200000, kRanks = 8, kSurvivors = 3 };
static double values[kCount];
static int me;
static double term(int rank, int i) { return rank < 2 ? (1 - 2 * rank) * (i % 16 ? 1 : 1e300) : (i + 1.0) * (1 << rank); }
static void demand(int holds, const char* what) {
  if (!holds) dprintf(1, "WRONG on rank %d: %s\n", me, what), exit(1);
}
static ferry_status add(ferry_type type) {
  for (int i = 0; i < kCount; ++i) values[i] = term(me, i);
  return ferry_allreduce(values, kCount, type, FERRY_SUM);
}
static void demand_refusal(ferry_type type, ferry_status status) {
  demand(add(type) == status, ferry_status_name(status));
  for (int i = 0; i < kCount; ++i) demand(values[i] == term(me, i), "a refused sum has changed a value");
}
int main(void) {
  struct rlimit usual;
  if (ferry_init() || ferry_barrier() || getrlimit(RLIMIT_DATA, &usual)) return 2;
  me = ferry_rank(), srand(getpid());
  if (me == 1) setrlimit(RLIMIT_DATA, &(struct rlimit){4096, usual.rlim_max});
  demand_refusal(FERRY_DOUBLE, FERRY_ERR_NO_MEMORY);
  setrlimit(RLIMIT_DATA, &usual);
  demand_refusal(me == 1 ? FERRY_COMPLEX_FLOAT : FERRY_DOUBLE, FERRY_ERR_ARGUMENT);
  for (int live = kRanks, is_doomed = 0; live > kSurvivors;) {
    if (me == live - 1 && !is_doomed++) ualarm(1 + rand() % 200000, 0);
    const ferry_status status = add(FERRY_DOUBLE);
    demand(status == FERRY_OK || status == FERRY_ERR_RANKS_FAILED, ferry_status_name(status));
    while (ferry_rank_failed(live - 1)) --live;
    for (int i = 0; i < kCount; ++i) demand(values[i] == term(live, i) - term(2, i), "a sum is not that of the survivors");
  }
  dprintf(1, "done\n");
  ferry_finalize();
}
END
compile program
for nodes in 1 2; do
  timeout 200 ferry run --nodes "$nodes" --ranks-per-node $((8 / nodes)) --survive -- ./program >log 2>&1
  ! grep -q WRONG log || fail "a sum on $nodes node(s) is wrong"
  [[ $(grep -c '^done' log) == 3 ]] || broken "the job did not finish"
done
