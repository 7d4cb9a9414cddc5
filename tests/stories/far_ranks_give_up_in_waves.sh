#!/bin/bash
# Both holders of some memory fall silent for good, so they cannot be expelled, and the other ranks enter a barrier. All
# must give up after FERRY_GIVE_UP, however far their nodes are from those. With CONTROL=1 all nodes are neighbours.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  dprintf(1, "ready\n");
  while (access("go", F_OK)) usleep(10000);
  const ferry_status status = ferry_barrier();
  dprintf(1, "rank %d got %s\n", ferry_rank(), ferry_status_name(status));
  ferry_finalize();
}
END
compile test
nodes=$((CONTROL ? 4 : 12)) silent=2
FERRY_LEASE=500ms FERRY_EXPEL=2s FERRY_TIMEOUT=2s FERRY_GIVE_UP=8s \
  ferry run --nodes "$nodes" --survive --pid-file pids -- ./test &>log </dev/null &
await 20 "[[ \$(grep -c ready log) == $nodes && -e pids ]]" || broken "the job did not start"
mapfile -t groups < <(grep -o '"group": *[0-9]*' pids | grep -o '[0-9]*$')
paused=("${groups[@]:nodes / 2 - 1:silent}")
kill -STOP -- "${paused[@]/#/-}" || broken "the nodes are not paused"
touch go
await 20 "[[ \$(grep -c ' got ' log) == $((nodes - silent)) ]]" ||
  fail "after 2.5 times FERRY_GIVE_UP, only $(grep -c ' got ' log) of $((nodes - silent)) ranks have left the barrier"
