#!/bin/bash
# Before Linux 6.15, a wrapped rank that leaves by _exit(0), without ferry_finalize, is reported as killed by a signal.
# Cause: _exit says no last word, and such a kernel does not tell the launcher how another's child has ended.
# With CONTROL=1 the rank leaves by exit(0).
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >leave.c <<'END'
#include <ferry.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  if (ferry_init() != FERRY_OK) return 9;
  if (ferry_rank() == 1) atoi(getenv("CONTROL")) ? exit(0) : _exit(0);
  ferry_barrier();
  ferry_finalize();
}
END
compile leave
cc "$support/../portability/old_linux.c" -o old_linux || broken "old_linux does not compile"
timeout -s KILL 120 ./old_linux ferry run --ranks-per-node 2 --survive -- bash -c './leave; exit $?' &>log </dev/null
! grep -q killed log || fail "an exit has counted as a death"
