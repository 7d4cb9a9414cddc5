#!/bin/bash
# Twelve ranks reduce floating-point numbers of very different sizes, in short and long vectors, and in a group. The bits are the
# same however the ranks are spread over nodes, and also where there is no room for the fast way of long vectors.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >program.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
static union { double doubles[200000]; float floats[200000]; uint64_t words[200000]; } all;
int main(void) {
  if (ferry_init()) return 1;
  const int me = ferry_rank(), group[] = {me % 3, me % 3 + 3, me % 3 + 6, me % 3 + 9};
  srand48(me);
  for (ferry_type type = FERRY_FLOAT; type <= FERRY_COMPLEX_DOUBLE; ++type)
    for (int parts = 20; parts <= 200000; parts *= 100)
      for (int in_group = 0; in_group < 2; ++in_group) {
        for (int i = 0; i < parts; ++i) {
          const double term = (drand48() - 0.5) * (1L << lrand48() % 40);
          if (type == FERRY_FLOAT || type == FERRY_COMPLEX_FLOAT) all.floats[i] = term;
          else all.doubles[i] = term;
        }
        const size_t count = type >= FERRY_COMPLEX_FLOAT ? parts / 2 : parts;
        if (in_group ? ferry_allreduce_group(group, 4, &all, count, type, FERRY_SUM)
                     : ferry_allreduce(&all, count, type, FERRY_SUM))
          return 1;
        uint64_t hash = 0;
        for (int i = 0; i < parts; ++i) hash = hash * 1000003 + all.words[i];
        if (me == 0) printf("type %d, %zu values, group %d: %lx\n", type, count, in_group, hash);
      }
  return ferry_finalize();
}
END
compile program
for layout in 1:0B 2:0B 4:0B 12:0B 3:16MiB; do
  nodes=${layout%:*}
  FERRY_MEMORY=${layout#*:} timeout 120 ferry run --nodes "$nodes" --ranks-per-node $((12 / nodes)) -- ./program \
    >"sums$nodes" 2>log || broken "the job on $nodes nodes failed"
  diff sums1 "sums$nodes" || fail "the sums on $nodes nodes are not those on one"
done
