#!/bin/bash
# A machine is frozen until it is expelled, and another takes its place with --rejoin. The first is thawed. With
# --restart-agents, each launcher then starts its agent again whenever the other's has deposed it, for as long as the
# job runs, and each time the memory is copied anew.
# Cause: Supervisor::restart_agents (launcher/starting.cpp) does not ask whether another launcher has taken the node.
# Fix: let the earlier launcher give way. With the argument `control`, the first machine is killed, and not thawed.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  if (ferry_init() || ferry_barrier()) return 2;
  if (ferry_rank() == 1) dprintf(1, "groups -%d %d\n", (int)getpgrp(), (int)getppid());
  while (ferry_rank() == 0 ? access("end", F_OK) : ferry_barrier() == FERRY_OK) usleep(20000);
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
start() { # MACHINE LOG OPTION
  FERRY_EXPEL=2s timeout -s KILL 28 ferry run --job twice$$ --machines 2 --machine $1 --meet-in "$dir" \
    --interface 127.0.0.1 --survive --restart-agents $3 -- ./test &>$2 &
}
start 0 log0; start 1 log1
timeout 10 sh -c 'until grep -q groups log1; do sleep 0.1; done' || { wait; cat log*; exit 2; }
machine=$(sed -n 's/^groups //p' log1)
kill -STOP -- $machine; sleep 6; start 1 log2 --rejoin; sleep 2
kill -$([ $# = 0 ] && echo CONT || echo KILL) -- $machine; sleep 12; touch end; wait 2>/dev/null
starts=$(cat log1 log2 | grep -c 'starting an empty agent')
((starts < 4)) || { echo "DEFECT: the two launchers have started $starts agents in 12 s"; exit 1; }
echo "RIGHT: $starts agents were started again"
