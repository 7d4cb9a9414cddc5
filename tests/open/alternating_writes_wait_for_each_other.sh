#!/bin/bash
# A rank adds to a segment of exact sums and to a default one of the same target, in turn. Each accumulate then waits a round
# trip for the one before: a pair takes 40 times as long on one host as when both are default, and more across a network.
# Cause: the two lie in different shards, and only the rank's wait keeps their order (PieceWriter::wait_for_other_shards).
# Fix: let a write name the one in the other shard that it follows, or move only a pool's outputs apart (journal/shards-review.md).
# CONTROL=1: both segments are default.
# That is 58 us a pair, where it was 1.5 with one shard for both.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >pair.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  const ferry_alloc_options exact = {.size = sizeof exact, .sums = FERRY_SUMS_EXACT};
  const double term = 1;
  ferry_address to[2] = {{.rank = 1}, {.rank = 1}};
  if (ferry_init() || ferry_alloc(8, atoi(getenv("CONTROL")) ? NULL : &exact, &to[0].segment)) return 2;
  if (ferry_alloc(8, NULL, &to[1].segment)) return 2;
  if (ferry_rank() != 0) pause();
  fputs("ready\n", stderr);
  while (access("stopped", F_OK)) usleep(10000);
  for (int i = 0; i < 2; ++i) ferry_accumulate(to[i], &term, sizeof term, FERRY_DOUBLE, NULL, NULL);
  fputs("issued\n", stderr);
  pause();
}
END
compile pair
FERRY_LEASE=1min FERRY_TIMEOUT=2min FERRY_EXPEL=5min ferry run --nodes 3 --pid-file pids -- ./pair &>log </dev/null &
await 60 'grep -q ready log' || broken "the job does not start"
signal_to STOP agent 1
touch stopped
await 10 'grep -q issued log' || fail "the second accumulate waits for the answer to the first"
