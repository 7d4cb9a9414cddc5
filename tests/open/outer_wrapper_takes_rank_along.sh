#!/bin/bash
# If the outer of two wrappers is killed, as a shell is by a warning, that counts as the rank's death, though the program is well.
# Cause: the launcher takes a program for the rank only if it inherits that very process. With CONTROL=1 there is one wrapper.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >outlive.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  const pid_t outer = atoi(getenv("OUTER"));
  if (ferry_init() != FERRY_OK || kill(outer, SIGKILL) != 0) return 9;
  while (kill(outer, 0) == 0) usleep(10000);
  return ferry_barrier() || ferry_finalize();
}
END
compile outlive
inner="bash -c './outlive; exit \$?'"
((!CONTROL)) || inner=./outlive
timeout -s KILL 120 ferry run --nodes 1 --survive -- bash -c "OUTER=\$\$ $inner; exit \$?" &>log </dev/null ||
  fail "the wrapper's death has failed the job"
