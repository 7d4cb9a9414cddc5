#!/bin/bash
# A signal stops one of three ranks before it calls ferry_init, and another is merely slow to call that. The first is killed after
# FERRY_GIVE_UP, and the barrier reports it. The second is waited for. With CONTROL=1 the first is stopped just after ferry_init.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  const int control = *getenv("CONTROL") == '1', stops = symlink(".", "stopped") == 0;
  if (stops && !control) raise(SIGSTOP);
  if (!stops && symlink(".", "slow") == 0) sleep(8);
  if (ferry_init()) return 2;
  if (stops) raise(SIGSTOP);
  dprintf(1, "the barrier gave %s\n", ferry_status_name(ferry_barrier()));
  ferry_finalize();
}
END
compile test
FERRY_TIMEOUT=1s FERRY_GIVE_UP=2s FERRY_LEASE=4s FERRY_EXPEL=10min ferry run --nodes 3 --survive -- ./test &>log </dev/null &
await 60 "[[ -e stopped ]]" || broken "no rank was stopped"
await 60 "grep -q 'the barrier gave' log" || fail "the job still waits for the stopped rank"
await 60 "grep -c 'gave FERRY_ERR_RANKS_FAILED' log | grep -qx 2" || fail "not both others have heard of it"
