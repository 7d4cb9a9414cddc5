#!/bin/bash
# No node is silent. Rank 0 has a get on its own socket, whose buffer holds a small part of the reply, and computes for
# over half of FERRY_TIMEOUT between two calls of ferry_test. None may give FERRY_ERR_TIMEOUT.
# With CONTROL=1 the get goes through the agent.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >program.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
static char block[250000];
int main(void) {
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(sizeof block, NULL, &segment)) return 1;
  if (ferry_rank() == 0) {
    const ferry_address far = {segment, 1, 0};
    for (int i = 0; i < 100; ++i, usleep(2000)) /* Time for the rank's own socket to be dialled. */
      if (ferry_get(block, far, 8, NULL)) return 1;
    int done = 0;
    ferry_request request;
    ferry_status status = ferry_get(block, far, sizeof block, &request);
    for (int i = 0; i < 3 && status == FERRY_OK && !done; ++i) {
      if (i > 0) usleep(2100000);
      status = ferry_test(&request, &done);
    }
    printf("outcome %s\n", ferry_status_name(status ? status : ferry_wait(&request)));
  }
  return ferry_finalize();
}
END
compile program
echo 4096 16384 16384 >/proc/sys/net/ipv4/tcp_rmem || broken "the buffers cannot be set"
((CONTROL == 0)) || export FERRY_DIRECT_GETS=0
FERRY_TIMEOUT=4s timeout 100 ferry run --nodes 4 -- ./program >log 2>&1 || broken "the job failed"
grep -q 'outcome FERRY_OK' log || fail "a healthy node was called silent"
