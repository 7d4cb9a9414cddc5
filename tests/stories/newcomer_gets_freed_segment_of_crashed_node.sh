#!/bin/bash
# Rank 1 is a group by itself. It names its unmirrored segment at an entry point, frees it, and its node crashes. Its
# newcomer must get the id 0, and not that segment. With CONTROL=1 only the rank is killed.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  const int member = 1;
  const ferry_saved* entry;
  ferry_segment s = {0};
  if (ferry_init() || ferry_catch_up(NULL, &entry)) return 2;
  const int dies = !entry && ferry_rank() == member;
  if (entry ? ferry_saved_restore(entry, 0, &s) : dies && ferry_alloc_group(&member, 1, 8, &once, &s)) return 2;
  if (entry) dprintf(1, "the newcomer has %s\n", s.id ? "a segment" : "none");
  ferry_admit(&s, 1, NULL, 0);
  if (dies && ferry_free(s) == FERRY_OK) kill(atoi(getenv("CONTROL")) ? getpid() : 0, SIGKILL);
  if (!entry) ferry_barrier();
  while (ferry_rank_failed(member)) usleep(10000), ferry_admit(&s, 1, NULL, 0);
  ferry_finalize();
}
END
compile test
timeout -s KILL 100 ferry run --nodes 3 --survive --restart-agents -- ./test >log 2>&1 </dev/null
! grep -q 'has a segment' log || fail "the newcomer was given a segment that had been freed"
grep -q 'has none' log || broken "no newcomer came"
