#!/bin/bash
# Rank 1 of two is killed, and its newcomer waits for the next entry point. Rank 0 fences a word, and is killed too. No node has
# crashed, but the job ends, and its memory is gone.
# Cause: only an admitted rank can let a newcomer in. journal/lives.md says what might mend it.
# With CONTROL=1 rank 0 is killed after the next entry point.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >last.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  const ferry_saved* saved;
  int64_t word = 0;
  if (access("killed", F_OK) == 0) fclose(fopen("waits", "w"));
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved) {
    if (ferry_saved_restore(saved, 0, &s) || ferry_get(&word, (ferry_address){s, 0, 0}, 8, NULL)) return 2;
    dprintf(1, "a newcomer has read %ld\n", word);
    ferry_admit(&s, 1, NULL, 0);
    return ferry_finalize(), 0;
  }
  if (ferry_alloc(8, NULL, &s) || ferry_admit(&s, 1, NULL, 0) || ferry_barrier()) return 2;
  if (ferry_rank() == 1) sleep(1), fclose(fopen("killed", "w")), raise(SIGKILL);
  ferry_barrier();
  while (access("waits", F_OK)) usleep(10000);
  sleep(1);
  word = 42;
  if (ferry_put((ferry_address){s, 0, 0}, &word, 8, NULL) || ferry_fence()) return 2;
  dprintf(1, "fenced\n");
  while (atoi(getenv("CONTROL")) && ferry_rank_failed(1)) ferry_admit(&s, 1, NULL, 0);
  raise(SIGKILL);
}
END
compile last
timeout -s INT -k 5 60 ferry run --nodes 2 --survive -- ./last >log 2>&1 </dev/null
grep -q fenced log || broken "nothing was fenced"
grep -q 'has read 42' log || fail "the fenced word is gone, though no node has crashed"
