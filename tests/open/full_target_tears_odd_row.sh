#!/bin/bash
# On a full machine rank 0 puts a long row of doubles that begins at offset 4, while rank 1 puts one of those doubles. That
# then has half of each value. With CONTROL=1 the machine has room.
# Cause: the target has no room to gather the row, and the put has been accepted. So it is stored in parts.
# See journal/bugs/long_put_tears_misaligned_element.md.
# shellcheck source=tests/support/full_group.sh
source "$(dirname "$0")/../support/full_group.sh"
in_own_namespaces "$@"
in_group_that_fills
cat >test.c <<END
#include <ferry.h>
#include <stdlib.h>
static ferry_status alloc_and_fill(size_t bytes, const ferry_alloc_options* options, ferry_segment* segment) {
  const ferry_status status = ferry_alloc(bytes, options, segment);
  if (ferry_rank() == 0 && !$CONTROL && system("./fill")) exit(2);
  return status ? status : ferry_barrier();
}
#define ferry_alloc alloc_and_fill
#include "$support/torn_row.c"
END
compile test
FERRY_TIMEOUT=60s FERRY_LEASE=60s FERRY_EXPEL=10min timeout -s KILL 200 ferry run --nodes 2 -- \
  ./test put 4 1000000 $((3 * 262144 - 4)) 20 >log 2>&1 </dev/null || broken "the job failed"
! grep -q TORN log || fail "the put has torn the element"
