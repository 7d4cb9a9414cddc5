#!/bin/bash
# Ranks 0 and 1 work as a group, on an unmirrored segment of exact sums that only they have. Outside the group, node 3 is paused and rank 2
# dies. The group's next barrier must end while node 3 is still paused.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  if (ferry_init()) return 2;
  const int me = ferry_rank(), group[] = {0, 1};
  const ferry_alloc_options options = {sizeof options, 1, FERRY_SUMS_EXACT};
  ferry_segment sums;
  if ((me < 2 && ferry_alloc_group(group, 2, 4096, &options, &sums)) || ferry_barrier()) return 2;
  if (me < 2) {
    while (!ferry_rank_dead(2)) usleep(1000);
    if (ferry_barrier_group(group, 2) == FERRY_OK) fclose(fopen("met", "w"));
  } else if (me == 2) {
    while (access("paused", F_OK)) usleep(1000);
    _exit(0);
  } else {  // A node is a process group, which its agent leads.
    kill(getpgrp(), SIGSTOP), fclose(fopen("paused", "w"));
    for (int tenths = 0; tenths < 400 && access("met", F_OK); ++tenths) usleep(100000);
    if (access("met", F_OK) == 0) dprintf(1, "met in the pause\n");
    kill(getpgrp(), SIGCONT);
  }
  ferry_finalize();
}
C
compile test
FERRY_EXPEL=2min timeout -k 5 100 ferry run --nodes 4 --survive -- ./test >log 2>&1 </dev/null
grep -q '^met in the pause' log || fail "the group has waited for an outsider"
