#!/bin/bash
# On a full machine a rank keeps rewriting a long row, and a rank of another node gets all but its first float. That gives
# FERRY_ERR_UNREACHABLE, though all nodes are healthy. With CONTROL=1 the machine has room.
# Cause: the pieces of such a get must agree where they meet, and only a copy of the row ensures that.
# See journal/bugs/odd_row_without_copy_cannot_be_read.md.
# A row of over 64 MiB gets no copy even where there is room.
# shellcheck source=tests/support/full_group.sh
source "$(dirname "$0")/../support/full_group.sh"
in_own_namespaces "$@"
in_group_that_fills
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char row[48 << 20];
int main(void) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_address at = {0};
  if (ferry_init() || ferry_alloc(ferry_rank() ? 0 : sizeof row, &once, &at.segment)) return 2;
  if ((ferry_rank() == 0 && *getenv("CONTROL") != '1' && system("./fill")) || ferry_barrier()) return 2;
  for (int64_t value = 0; ferry_rank() == 0; ++value) ferry_fill(at, sizeof row, FERRY_INT64, &value, NULL);
  at.offset = 4;
  ferry_status status = FERRY_OK;
  for (int gets = 0; gets < 20 && status == FERRY_OK; ++gets) status = ferry_get(row, at, sizeof row - 4, NULL);
  dprintf(1, "the gets gave %s: %s\n", ferry_status_name(status), ferry_last_error());
  pause();
}
END
compile test
FERRY_TIMEOUT=2s FERRY_LEASE=60s FERRY_EXPEL=10min ferry run --nodes 2 -- ./test &>log </dev/null &
await 200 'grep -qs "the gets gave" log' || broken "the job did not get so far"
! grep -q 'the row keeps changing' log || fail "the row cannot be read"
