#!/bin/bash
# On nearly full nodes, an entry point's state outgrows the room. ferry_admit gives FERRY_OK. All ranks are then killed. The heirs exit
# inside ferry_catch_up, with no word of why, so none can read what was fenced.
# Promise: coming-back.md (an heir "can read all that was fenced").
# Cause: RecordMemory::make_room drops the old record before it knows that the new one fits.
# With CONTROL=1 the state stays small.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >steps.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
static char state[2 << 20];
int main(void) {
  ferry_segment s;
  const ferry_saved* saved;
  int64_t word = 42;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(8 << 20, NULL, &s)) return 2;
  if (saved) return word = 0, ferry_get(&word, (ferry_address){s, 0, 0}, 8, NULL), dprintf(1, "an heir has %ld\n", word) < 0;
  if (ferry_put((ferry_address){s, 0, 0}, &word, 8, NULL) || ferry_admit(&s, 1, state, 8)) return 2;
  if (ferry_admit(&s, 1, state, atoi(getenv("CONTROL")) ? 8 : sizeof state) || ferry_barrier()) return 2;
  dprintf(1, "fenced\n");
  raise(SIGKILL);
}
END
compile steps
FERRY_MEMORY=17MiB timeout -s INT -k 5 50 ferry run --nodes 2 --survive -- ./steps &>log </dev/null
grep -q fenced log || broken "nothing was fenced"
grep -q 'an heir has 42' log || fail "no heir could read what was fenced"
