#!/bin/bash
# Three machines in three zones have two nodes each. Every node holds four copies, and has room for one more. `ferry drain`
# of one node is accepted, moves three copies, waits 30 s and fails. The node stays half drained. No protection is lost.
#
# Promise: docs/observing.md, "The command returns when the node holds nothing ... It is refused, with the reason, if the
# other nodes lack the room".
#
# Likely cause: bytes_without_room() (src/inspect/headroom.cpp) finds a placement that fits, but the agents choose for
# themselves, one copy at a time, and leave room for the last one only where it may not go.
#
# CONTROL=1: the nodes have more room.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >hold.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(2 << 20, NULL, &segment)) return 2;
  fputs("allocated\n", stderr);
  pause();
}
END
compile hold
export FERRY_MEMORY=$((CONTROL ? 15 : 11))MiB
for m in 0 1 2; do
  unshare --uts sh -c 'hostname "$0" && exec "$@"' host$m ferry run --job job --machine $m --machines 3 --zone zone$m \
    --nodes 2 --ranks-per-node 2 --meet-in folder --interface lo --survive -- ./hold &>>log </dev/null &
done
await 30 'grep -q allocated log' || broken "the job does not start"
ferry drain job 3 &>log-drain || grep -q 'cannot be drained' log-drain && exit 0
ferry status >log
fail "the drain was neither refused nor finished"
