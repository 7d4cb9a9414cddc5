#!/bin/bash
# Each of two ranks adds 21 to a word in an accumulate-only phase, and both are killed after a barrier. The heirs' accesses give
# FERRY_ERR_STATE. With CONTROL=1 the phase has no partial sums.
# Cause: only gets add the partial sums. See journal/bugs/partial_sums_out_of_reach.md.
# An open pool's output is such a segment. Gets fail too if the last rank died just as the partial sums were freed.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
static int64_t block[8192] = {1};
int main(void) {
  ferry_segment s;
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(sizeof block, NULL, &s)) return 2;
  const ferry_address at = {s, 0, 0};
  if (saved) {
    void* words = block;
    const ferry_status status = ferry_access_begin(at, sizeof block, FERRY_READ, &words);
    return dprintf(1, "an heir gets %s, %ld\n", ferry_status_name(status), status ? 0 : (long)*(int64_t*)words) < 0;
  }
  if (ferry_admit(&s, 1, NULL, 0) || ferry_accumulate_begin(s)) return 2;
  for (int i = 0; i < 21; ++i)
    if (ferry_accumulate(at, block, sizeof block, FERRY_INT64, NULL, NULL)) return 2;
  if (ferry_barrier()) return 2;
  raise(SIGKILL);
}
END
compile test
FERRY_PHASE_NODES=$((2 + CONTROL)) timeout -s INT -k 5 200 ferry run --nodes 2 --survive -- ./test &>log </dev/null
grep -q 'an heir gets' log || broken "there was no heir"
grep -q 'an heir gets FERRY_OK, 42' log || fail "no heir could read what was fenced"
