#!/bin/bash
# One of five machines stops receiving large packets and loses etcd, just as another node is drained and the drain is
# undone. It lags in the log, and the rumours that it is sent are too large for it. Fences must go on well before
# FERRY_EXPEL all the same. CONTROL=1 leaves out the drain.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type nft &>/dev/null || exit 77
machines 5
start_etcd disk
cat >puts.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  static char bytes[16384];
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(sizeof bytes, NULL, &segment) || ferry_barrier()) return puts(ferry_last_error()), 2;
  for (int round = 0;; ++round, usleep(100000)) {
    const int is_sick = access("sick", F_OK) == 0;
    for (int rank = 0; rank < 5; ++rank) ferry_put((ferry_address){segment, rank, 0}, bytes, sizeof bytes, NULL);
    while (ferry_fence() == FERRY_ERR_TIMEOUT) continue;
    if (round == 30) fputs("the puts run\n", stderr);
    if (is_sick) fputs("fences go on\n", stderr);
  }
}
C
compile puts
program=(./puts)
for machine in 0 1 2 3 4; do boot $machine 5 --machine $machine; done
for machine in 0 1 2 3 4; do says "the puts run" $machine || broken "the job has not begun"; done
ip netns exec m3 nft 'table ip t { chain c { type filter hook input priority 0;
  iifname eth0 meta length > 400 drop; ip saddr 192.0.2.254 drop; }; }' || broken "there is no firewall"
touch sick
if ((!CONTROL)); then
  ip netns exec m4 ferry drain job 0 --no-wait
  sleep 0.3
  ip netns exec m4 ferry drain job 0 --undo
fi &>log-drain &
await 25 "grep -q 'fences go on' log4" || fail "machine 3 is half-failed, and machine 4 still waits"
