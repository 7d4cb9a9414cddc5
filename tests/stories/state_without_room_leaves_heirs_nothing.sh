#!/bin/bash
# On nearly full nodes, an entry point's state outgrows the room, and all ranks are then killed. The heirs are told that the state is
# lost, and can read what was fenced. If a later entry point had room again, they get its state. With CONTROL=1 the state stays small.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >steps.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
static char state[2 << 20];
int main(int argc, char** argv) {
  ferry_segment s;
  const ferry_saved* saved;
  int64_t word = 42;
  if (ferry_init()) return 2;
  const ferry_status status = ferry_catch_up(NULL, &saved);
  if (saved ? ferry_saved_restore(saved, 0, &s) : status || ferry_alloc(8 << 20, NULL, &s)) return 2;
  if (saved) {
    word = 0, ferry_get(&word, (ferry_address){s, 0, 0}, 8, NULL);
    return dprintf(1, "an heir has %ld, and %zu bytes with %s\n", word, saved->state_bytes, ferry_status_name(status)) < 0;
  }
  if (ferry_put((ferry_address){s, 0, 0}, &word, 8, NULL) || ferry_admit(&s, 1, state, 8)) return 2;
  if (ferry_admit(&s, 1, state, atoi(getenv("CONTROL")) ? 8 : sizeof state)) return 2;
  if ((argc > 1 && ferry_admit(&s, 1, state, 16)) || ferry_barrier()) return 2;
  dprintf(1, "fenced\n");
  raise(SIGKILL);
}
END
compile steps

# heirs_have TEXT [ARGUMENT]
heirs_have() {
  FERRY_MEMORY=17MiB timeout -s INT -k 5 100 ferry run --nodes 2 --survive -- ./steps "${@:2}" &>log </dev/null
  grep -q fenced log || broken "nothing was fenced"
  grep -q "an heir has 42, and $1" log || fail "no heir could read what was fenced, with $1"
}
if ((CONTROL)); then heirs_have '8 bytes with FERRY_OK'; else heirs_have '0 bytes with FERRY_ERR_LOST'; fi
heirs_have '16 bytes with FERRY_OK' again
