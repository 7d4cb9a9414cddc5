#!/bin/bash
# A newcomer stores through a pointer before its entry point. It is ended, and says why. With CONTROL=1 it stores afterwards.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >early.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  const ferry_saved* saved;
  const ferry_alloc_options one_copy = {.size = sizeof one_copy, .unmirrored = 1};
  volatile int* word;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(8, &one_copy, &s)) return 2;
  if (ferry_pointer((ferry_address){s, ferry_rank(), 0}, (void**)&word)) return 2;
  if (!atoi(getenv("CONTROL"))) *word = 1;
  for (int64_t stop = 0; !stop; usleep(10000)) {
    ferry_admit(&s, 1, NULL, 0);
    *word = 2;
    if (saved) write(1, "stored\n", 7);
    if (!saved && ferry_rank() == 1) raise(SIGKILL);
    stop = access("stop", F_OK) == 0;
    ferry_allreduce(&stop, 1, FERRY_INT64, FERRY_MAX);
  }
  ferry_finalize();
}
END
compile early
ulimit -c 0
timeout 100 ferry run --nodes 2 --survive -- ./early >log 2>&1 </dev/null &
await 60 "grep -q 'SIGSEGV\\|stored' log"
touch stop
wait
((CONTROL)) || grep -q SIGSEGV log || fail "the newcomer was not ended"
((CONTROL)) || grep -q 'may not store' log || fail "the newcomer has not said why it ended"
