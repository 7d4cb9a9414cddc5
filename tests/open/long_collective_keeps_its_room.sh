#!/bin/bash
# Four ranks make one long allreduce. An allocation of rank 0 alone, which fitted before, is refused from then on, and still
# is when the other three have died. With CONTROL=1 the allreduce is short.
# Cause: each rank keeps 4 MiB for such calls, and gives them up only in an allocation of its own.
# See journal/bugs/long_collective_keeps_its_room.md.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static double values[1 << 20];
static ferry_status try_alone(void) {
  const int group[] = {0};
  ferry_segment segment;
  const ferry_status status = ferry_alloc_group(group, 1, 294 << 20, NULL, &segment);
  return status ? status : ferry_free(segment);
}
int main(void) {
  if (ferry_init() || (ferry_rank() == 0 && try_alone())) return 2;
  if (ferry_barrier() || ferry_allreduce(values, *getenv("CONTROL") == '1' ? 1 : 1 << 20, FERRY_DOUBLE, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) dprintf(1, "afterwards it gave %s\n", ferry_status_name(try_alone()));
  if (ferry_barrier() || ferry_rank() != 0) _exit(0);
  ferry_barrier();
  dprintf(1, "once they had died it gave %s\n", ferry_status_name(try_alone()));
  ferry_finalize();
}
END
compile test
FERRY_MEMORY=300MiB timeout -s KILL 200 ferry run --nodes 1 --ranks-per-node 4 --survive -- ./test &>log </dev/null
grep -q '^once they had died' log || broken "the job did not finish"
! grep -q 'gave FERRY_ERR_NO_MEMORY' log || fail "the allreduce has kept its room"
