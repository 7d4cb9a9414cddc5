#!/bin/bash
# Rank 0 starts a get of a stopped node's unmirrored memory, kills that node, and calls ferry_finalize. The buffer never gets its
# bytes, so the status must be FERRY_ERR_LOST, in C and in Python. With CONTROL=1 the rank waits for its request first.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
int main(void) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_segment s;
  ferry_request request;
  ferry_status status = FERRY_OK;
  int64_t word = -1;
  if (ferry_init() || ferry_alloc(8, &once, &s)) return 2;
  if (ferry_rank() == 1) {
    if (system("until [ -e ready ]; do sleep 0.05; done")) return 2;
    return kill(0, SIGSTOP);  // A node is a process group.
  }
  if (system("touch ready; until [ -e stopped ]; do sleep 0.05; done")) return 2;
  if (ferry_get(&word, (ferry_address){s, 1, 0}, 8, &request)) return 2;
  dprintf(1, "started\n");
  if (atoi(getenv("CONTROL"))) status = ferry_wait(&request);
  else while ((status = ferry_finalize()) == FERRY_ERR_TIMEOUT) continue;
  dprintf(1, "the word is %ld after %s\n", (long)word, ferry_status_name(status));
}
END
cat >test.py <<'END'
import os, signal
import ferry
try:
    with ferry.session():
        segment = ferry.alloc(1, mirrored=False)
        if ferry.rank() == 1:
            os.system("until [ -e ready ]; do sleep 0.05; done")
            os.kill(0, signal.SIGSTOP)
        os.system("touch ready; until [ -e stopped ]; do sleep 0.05; done")
        request = segment[1].get(wait=False)
        print("started", flush=True)
        if os.environ["CONTROL"] == "1":
            request.wait()
    print("the word is -1 after no error", flush=True)
except ferry.Lost:
    print("the word is -1 after FERRY_ERR_LOST", flush=True)
END
compile test

lose_a_get() {
  rm -f ready stopped log
  FERRY_EXPEL=10min timeout -s KILL 200 ferry run --nodes 2 --survive -- "$@" &>log </dev/null &
  # shellcheck disable=SC2016
  await 90 'node=$(pgrep -r T -x ferry-agent) && ! grep -h ^State /proc/$node/task/*/status | grep -qv stopped' || broken "no node has stopped"
  touch stopped
  await 30 'grep -q ^started log' || broken "the get has not begun"
  kill -KILL -- "-$(pgrep -r T -x ferry-agent)"
  wait
  grep -q "^the word" log || broken "the call has not returned"
  grep -q 'the word is -1 after FERRY_ERR_LOST' log || fail "nothing tells $1 that the get was lost"
}
lose_a_get ./test
lose_a_get "$python" test.py
