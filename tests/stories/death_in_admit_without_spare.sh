#!/bin/bash
# All ranks are killed at some moment of a ferry_admit whose state has grown. Their heirs find the segment that was fenced before. That holds
# in a job of one rank, and on nodes that have room for only one copy of the state.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >steps.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char state[24 << 20];
static pid_t last_rank;
static void kill_all(int number) { kill(last_rank, SIGKILL), raise(SIGKILL); }
int main(int argc, char** argv) {
  ferry_segment s;
  const ferry_saved* saved;
  int64_t word = 42;
  if (ferry_init()) return 2;
  const ferry_status status = ferry_catch_up(NULL, &saved);
  if (saved ? ferry_saved_restore(saved, 0, &s) : status || ferry_alloc(8, NULL, &s)) return 2;
  if (saved) return word = 0, ferry_get(&word, (ferry_address){s, 0, 0}, 8, NULL), dprintf(1, "an heir has %ld\n", word) < 0;
  last_rank = getpid();
  if (ferry_broadcast(&last_rank, sizeof last_rank, ferry_size() - 1)) return 2;
  if (ferry_put((ferry_address){s, 0, 0}, &word, 8, NULL) || ferry_admit(&s, 1, state, 18 << 20) || ferry_barrier()) return 2;
  if (ferry_rank() == 0) dprintf(1, "fenced\n"), signal(SIGALRM, kill_all), ualarm(1000 * atoi(argv[1]), 0);
  for (;; ++state[0], ++state[sizeof state - 1]) ferry_admit(&s, 1, state, sizeof state);
}
END
compile steps
for nodes_and_memory in 1:200MiB 2:40MiB; do
  for ms in {20..160..7}; do
    FERRY_MEMORY=${nodes_and_memory#*:} timeout -s INT -k 5 60 ferry run --nodes "${nodes_and_memory%:*}" --survive -- ./steps "$ms" &>log </dev/null
    grep -q fenced log || broken "nothing was fenced"
    grep -q 'an heir has 42' log || fail "with $nodes_and_memory, no heir could read what was fenced"
  done
done
