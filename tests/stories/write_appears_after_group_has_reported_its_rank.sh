#!/bin/bash
# Node 1's agent stalls for half a second. Meanwhile rank 3 puts 2 over the 1 in rank 1's memory, and its node crashes. A barrier of the
# group {0, 3} reports rank 3, and rank 0 tells rank 1 so. From then on, rank 1's word must not change.
#
# CONTROL=1 puts rank 1 in the group.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  if (argc != 3 || ferry_init()) return 2;
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = argv[2][0] == 'u'};
  const int me = ferry_rank(), group[] = {0, 3, 1}, members = 2 + atoi(argv[1]);
  ferry_segment s;
  int64_t agent = getpgrp(), word = 1, later; /* A node is a process group, which its agent leads. */
  if (ferry_alloc(8, &options, &s)) return 2;
  const ferry_address at = {s, 1, 0};
  if (ferry_put(at, &word, 8, NULL) || ferry_broadcast(&agent, 8, 1)) return 2;
  usleep(300000);
  if (me == 3) {
    kill(agent, SIGSTOP), fclose(fopen("stalled", "w")), usleep(20000);
    word = 2, ferry_put(at, &word, 8, NULL), usleep(30000);
    kill(0, SIGKILL);
  }
  if (me == 2) {
    while (access("stalled", F_OK)) usleep(1000);
    usleep(500000), kill(agent, SIGCONT);
  }
  if (me == 0 || (me == 1 && members == 3)) {
    if (ferry_barrier_group(group, members) != FERRY_ERR_RANKS_FAILED) return 2;
    fclose(fopen("reported", "w"));
  }
  if (me == 1) {
    while (access("reported", F_OK)) usleep(1000);
    if (ferry_get(&word, at, 8, NULL) || usleep(1500000) || ferry_get(&later, at, 8, NULL)) return 2;
    dprintf(1, "%s: after the report, %s memory had %ld, and then %ld\n", word == later ? "RIGHT" : "WRONG", argv[2], word, later);
  }
  while (access("reported", F_OK)) usleep(1000);
  ferry_finalize();
}
END
compile test
for memory in unmirrored mirrored; do
  for _ in 1 2 3 4 5 6 7 8; do
    rm -f stalled reported
    timeout -k 5 60 ferry run --nodes 4 --survive -- ./test "$CONTROL" $memory >log 2>&1 </dev/null
    ! grep -q ^WRONG log || fail "a write has appeared after its rank was reported"
    grep -q ^RIGHT log || broken "the job failed"
  done
done
