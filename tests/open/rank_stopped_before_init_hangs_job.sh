#!/bin/bash
# A signal stops a rank before it calls ferry_init, and not the wrapper that has started it. The others wait for it without
# limit: FERRY_GIVE_UP never has it killed.
# Cause: until a rank has connected, its agent knows only the wrapper. See journal/bugs/rank_stopped_before_init.md.
# With CONTROL=1 the rank is stopped just after ferry_init.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  const int control = *getenv("CONTROL") == '1';
  if (!control && symlink(".", "stopped") == 0) raise(SIGSTOP);
  if (ferry_init()) return 2;
  if (control && symlink(".", "stopped") == 0) raise(SIGSTOP);
  ferry_barrier();
  dprintf(1, "passed\n");
  ferry_finalize();
}
END
compile test
FERRY_TIMEOUT=1s FERRY_GIVE_UP=2s ferry run --nodes 3 --survive -- sh -c './test; true' &>log </dev/null &
await 25 "[[ -e stopped ]]" || broken "no rank was stopped"
await 20 "grep -q passed log" || fail "the job still waits for the stopped rank"
