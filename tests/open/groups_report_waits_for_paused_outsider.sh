#!/bin/bash
# Node 4 is paused, and node 1 crashes. The barrier of the group {0, 1} does not report rank 1 until node 4 is back or expelled, though
# the job has no segment at all. Breaks collectives.md: "Groups that share no rank do not wait for each other".
# Cause: the crashed node's writes may lie in any node's socket, and none may appear after the report. So shut_out_late_writes asks every shard.
# Fix: a node that has stood still could apply nothing from a peer until it has heard from that peer, or the log, anew.
#
# CONTROL=1: rank 1 dies without its node.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2 || ferry_init() || ferry_barrier()) return 2;
  const int me = ferry_rank();
  while (me < 2 && access("paused", F_OK)) fclose(fopen(me ? "ready1" : "ready0", "w")), usleep(1000);
  if (me == 1) kill(argv[1][0] == '0' ? 0 : getpid(), SIGKILL);
  if (me == 0 && ferry_barrier_group((int[]){0, 1}, 2) == FERRY_ERR_RANKS_FAILED) fclose(fopen("met", "w"));
  if (me == 4) {  // A node is a process group, which its agent leads.
    while (access("ready0", F_OK) || access("ready1", F_OK)) usleep(1000);
    kill(getpgrp(), SIGSTOP), fclose(fopen("paused", "w"));
    for (int tenths = 0; tenths < 150 && access("met", F_OK); ++tenths) usleep(100000);
    dprintf(1, "met %s the pause\n", access("met", F_OK) ? "after" : "in");
    kill(getpgrp(), SIGCONT);
  }
  while (access("met", F_OK)) usleep(1000);
  ferry_finalize();
  dprintf(1, "finished\n");
}
C
compile test
FERRY_EXPEL=2min timeout -k 5 100 ferry run --nodes 6 --survive -- ./test "$CONTROL" >log 2>&1 </dev/null
grep -q ^finished log || broken "the job did not finish"
grep -q '^met in the pause' log || fail "the group has waited for an outsider"
