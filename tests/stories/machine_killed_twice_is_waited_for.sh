#!/bin/bash
# A machine is killed with its launcher, comes back, and is killed again. Both times its kernel shows that, so the job
# must go on without waiting for FERRY_EXPEL. CONTROL=1 kills it only once.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  const ferry_saved* saved;
  setvbuf(stdout, NULL, _IOLBF, 0);
  ferry_init();
  ferry_catch_up(NULL, &saved);
  for (int step = 0;; ++step, usleep(100000)) {
    if (ferry_admit(NULL, 0, NULL, 0) == FERRY_ERR_RANKS_FAILED && ferry_rank() == 0) puts("a failure");
    if (step == 30 && ferry_rank() == 2) puts("settled");
  }
}
END
compile test
machines 3
start() {
  FERRY_EXPEL=1h ip netns exec "m$1" unshare --pid --fork --mount-proc --kill-child ferry run --job job --machine "$1" \
    --machines 3 --meet-in "$PWD/folder" --interface eth0 --survive "${@:2}" -- ./test &>>log </dev/null &
  machine=$!
  disown
}
start 0
start 1
for ((time = 1; time <= 2 - CONTROL; ++time)); do
  if ((time == 1)); then start 2; else start 2 --rejoin; fi
  await 60 "((\$(grep -c settled log) >= $time))" || broken "machine 2 does not join"
  kill -KILL "$machine"
  await 60 "((\$(grep -c 'a failure' log) >= $time))" || fail "after kill number $time the job waits for the machine"
done
