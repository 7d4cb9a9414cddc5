#!/bin/bash
# etcd is down, and all 160 nodes are healthy. Fences must go on beyond FERRY_EXPEL, though that is only two leases.
# CONTROL=1 has 40 nodes.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh" || exit 2
in_own_namespaces "$@"
cat >program.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(4096, NULL, &segment) || ferry_barrier()) return 2;
  if (ferry_rank() > 0) pause();
  for (long word = 0;; ++word, usleep(500000)) {
    ferry_status status = ferry_put((ferry_address){segment, 0, 0}, &word, sizeof word, NULL);
    dprintf(1, "fence %ld gave %s\n", word, ferry_status_name(status ? status : ferry_fence()));
  }
}
END
compile program
machines 1
start_etcd disk
FERRY_LEASE=${LEASE:-4s} FERRY_EXPEL=${EXPEL:-8s} FERRY_TIMEOUT=5s FERRY_LANES=1 FERRY_MEMORY=16MiB ip netns exec m0 \
  ferry run --job job --machine 0 --machines 1 --interface eth0 "${store[@]}" --nodes "${NODES:-$((CONTROL ? 40 : 160))}" -- \
  ./program &>log </dev/null &
await 60 'grep -q "fence 4 gave FERRY_OK" log' || broken "the job did not start"
kill_etcd
await 120 'grep -q "fence 56 gave\|gave FERRY_ERR" log'
! grep -q 'gave FERRY_ERR' log || fail "healthy memory has waited for the log"
grep -q 'fence 40 gave' log || broken "the job has not gone on"
