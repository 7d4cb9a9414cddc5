#!/bin/bash
# One rank is killed. Rank 0 then has a barrier in each of 4,200 groups that name the dead rank, and each must give FERRY_ERR_RANKS_FAILED.
# In a second pass over the same groups, none may.
#
# CONTROL=1: there are 4,000 groups.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'EOF'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char** arguments) {
  if (ferry_init() || ferry_barrier()) return 2;
  const int me = ferry_rank(), groups = atoi(arguments[1]) ? 4000 : 4200;
  if (me == 14) raise(SIGKILL);
  if (ferry_barrier() != FERRY_ERR_RANKS_FAILED) return 2;
  int reports[2] = {0, 0};
  for (int pass = 0; pass < 2; ++pass)
    for (int group = 0; group < groups; ++group) {
      int set = 1 | group << 1 | 1 << 14, ranks[15], members = 0;
      for (int rank = 0; rank < 15; ++rank)
        if (set >> rank & 1) ranks[members++] = rank;
      if (set >> me & 1) reports[pass] += ferry_barrier_group(ranks, members) == FERRY_ERR_RANKS_FAILED;
    }
  if (me == 0) printf("%d reports in the first pass, and %d in the second\n", reports[0], reports[1]);
  ferry_finalize();
}
EOF
compile test
FERRY_SPIN=0us timeout -k 5 280 ferry run --nodes 3 --ranks-per-node 5 --survive -- ./test "$CONTROL" >log 2>&1 </dev/null
grep -qE '^4[02]00 reports in the first pass, and 0 in the second' log || fail "not every group was told once"
