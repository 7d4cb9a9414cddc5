#!/bin/bash
# Three machines of two nodes are 90% full. Nodes 3 and 4, which share no shard, crash within a second and get empty agents.
# The first that is back takes a mirror of its neighbour's memory, and the other takes the copy that it should have had.
# All nodes are up again, but no copy can move, since a move needs room for a third. So fences give FERRY_ERR_UNPROTECTED
# until memory is freed, and the crash of one machine would lose memory.
# CONTROL=1: the crashes are 10 s apart.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
machines 3
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_address at = {0};
  if (ferry_init() || ferry_alloc(3686 << 10, NULL, &at.segment)) return 2;
  for (long step = 1;; ++step, usleep(100000)) {
    for (at.rank = 0; at.rank < ferry_size(); ++at.rank) ferry_put(at, &step, sizeof step, NULL);
    const ferry_status status = ferry_fence();
    if (ferry_rank() == 0) dprintf(1, "the fence gave %s %s\n", ferry_status_name(status), status ? ferry_last_error() : "");
  }
}
END
compile test
for i in 0 1 2; do
  FERRY_MEMORY=16MiB FERRY_EXPEL=5min FERRY_SHED=off ip netns exec "m$i" ferry run --job job --machine "$i" --machines 3 \
    --meet-in folder --interface eth0 --nodes 2 --ranks-per-node 2 --survive --restart-agents --pid-file "pids$i" \
    -- ./test &>>"log$i" </dev/null &
done
agent() { python3 -c "import json; print(*(n['agent'] for n in json.load(open('pids$(($1 / 2))'))['nodes'] if n['node'] == $1))"; }
await 90 'grep -qs "gave FERRY_OK" log0' || broken "the job has not begun"
await 30 '[ -s pids1 ] && [ -s pids2 ]' || broken "there are no pid files"
first=$(agent 3) second=$(agent 4)
kill -KILL "$first"
((CONTROL)) && sleep 10
sleep 0.3
kill -KILL "$second"
await 60 'grep -q "empty agent for node 3" log1 && grep -q "empty agent for node 4" log2' || broken "the nodes are not back"
sleep 10
: >log0
await 60 'grep -q "gave FERRY_OK" log0' && exit 0
ip netns exec m0 ferry status
tail -n 1 log0
grep -q UNPROTECTED log0 || broken "the fences give something else"
echo "70 s after all nodes were back, both copies of some memory are on one machine"
exit 1
