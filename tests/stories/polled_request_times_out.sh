#!/bin/bash
# The agent of node 1 is paused. Rank 0 starts a get from its unmirrored memory, and polls the request with ferry_test.
# That must give FERRY_ERR_TIMEOUT, and leave the request live.
# With CONTROL=1 the rank calls ferry_wait.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >program.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char** arguments) {
  ferry_segment segment;
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = 1};
  setbuf(stdout, NULL);
  if (ferry_init() || ferry_alloc(8, &options, &segment)) return 1;
  if (ferry_rank() == 0) {
    puts("ready");
    while (access("paused", F_OK) != 0) usleep(1000);
    long word;
    int done = 0;
    ferry_request request;
    ferry_status status = ferry_get(&word, (ferry_address){segment, 1, 0}, 8, &request);
    for (int i = 0; i < 1000 && status == FERRY_OK && !done; ++i, usleep(10000))
      status = atoi(arguments[1]) ? ferry_wait(&request) : ferry_test(&request, &done);
    printf("outcome %s, done %d\n", ferry_status_name(status), done);
  }
  pause();
}
END
compile program
FERRY_TIMEOUT=1s ferry run --nodes 3 --pid-file pids -- ./program "$CONTROL" >log 2>&1 &
await 30 'grep -q ready log && [[ -e pids ]]' || broken "the job did not start"
kill -STOP "$(python3 -c 'import json; print(json.load(open("pids"))["nodes"][1]["agent"])')" || broken "no agent"
sleep 0.2
touch paused
await 60 'grep -q outcome log' || broken "rank 0 said nothing"
grep -q 'outcome FERRY_ERR_TIMEOUT, done 0' log || fail "no error came in ten timeouts"
