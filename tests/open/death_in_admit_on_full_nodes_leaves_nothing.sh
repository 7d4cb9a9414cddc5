#!/bin/bash
# The nodes are full to the last page, and all ranks are killed at some moment of an entry point whose state has no room. In some jobs no
# heir finds anything. With CONTROL=1 the ranks die between entry points.
# Cause: without room for any spare, RecordMemory::write drops the only record before it makes the next.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >steps.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char state[2 << 20];
static pid_t last_rank;
static void kill_all(int number) { kill(last_rank, SIGKILL), raise(SIGKILL); }
int main(int argc, char** argv) {
  ferry_segment s;
  const ferry_saved* saved;
  if (ferry_init()) return 2;
  ferry_catch_up(NULL, &saved);
  if (saved) return dprintf(1, "an heir has the segment\n") < 0;
  last_rank = getpid();
  if (ferry_alloc(8 << 20, NULL, &s) || ferry_broadcast(&last_rank, sizeof last_rank, 1)) return 2;
  if (ferry_admit(&s, 1, state, 8)) return 2;
  ferry_segment filler;
  for (size_t bytes = 1 << 20; bytes >= 4096;)
    if (ferry_alloc(ferry_rank() == 0 ? bytes : 0, NULL, &filler)) bytes /= 2;
  if (ferry_admit(&s, 1, state, sizeof state) || ferry_barrier()) return 2;
  if (ferry_rank() == 0) dprintf(1, "fenced\n"), signal(SIGALRM, kill_all), ualarm(atoi(argv[1]), 0);
  for (;;) atoi(getenv("CONTROL")) ? ferry_barrier() : ferry_admit(&s, 1, state, sizeof state);
}
END
compile steps
for microseconds in {20000..50000..373}; do
  FERRY_MEMORY=17MiB timeout -s INT -k 5 60 ferry run --nodes 2 --survive -- ./steps "$microseconds" &>log </dev/null
  grep -q fenced log || broken "nothing was fenced"
  grep -q 'an heir has' log || fail "no heir has found anything"
done
