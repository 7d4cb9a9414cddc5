#!/bin/bash
# A node crashes and is started again. A signal stops its newcomer while that waits in ferry_init. The next ferry_admit
# lets it in, and FERRY_GIVE_UP must then have it killed. With CONTROL=1 it is stopped just after ferry_init.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void stop(int unused) {
  (void)unused;
  if (symlink(".", "stopped") == 0) raise(SIGSTOP);
}
int main(void) {
  const ferry_saved* saved;
  const int is_new = access("crashed", F_OK) == 0, control = *getenv("CONTROL") == '1';
  if (is_new && !control) signal(SIGALRM, stop), alarm(4);
  if (ferry_init()) return 2;
  if (is_new && control) stop(0);
  if (ferry_catch_up(NULL, &saved)) return 2;
  ferry_admit(NULL, 0, NULL, 0);
  if (!is_new) {
    ferry_barrier();
    if (ferry_rank() == 2 && symlink(".", "crashed") == 0) kill(0, SIGKILL); /* Its whole node. */
    ferry_barrier();
    while (!control && access("stopped", F_OK)) usleep(10000);
  }
  for (;; usleep(50000)) {
    ferry_admit(NULL, 0, NULL, 0);
    if (ferry_rank() == 0 && access("stopped", F_OK) == 0) dprintf(1, "step\n");
  }
}
END
compile test
FERRY_TIMEOUT=1s FERRY_GIVE_UP=2s ferry run --nodes 3 --survive --restart-agents -- ./test &>log </dev/null &
await 25 "[[ -e stopped ]]" || broken "no rank was stopped"
await 30 "((\$(grep -c step log) > 20))" || fail "the job still waits for the stopped rank"
