#!/bin/bash
# One of three machines can send only small packets, and is expelled for that. Its member of etcd does not count, so the
# log moves to the folder.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd nft &>/dev/null || exit 77
export FERRY_EXPEL=15s
machines 3
cat >puts.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  static char bytes[16384];
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(sizeof bytes, NULL, &segment) || ferry_barrier()) return puts(ferry_last_error()), 2;
  fputs("the puts begin\n", stderr);
  for (;; usleep(100000)) {
    for (int rank = 0; rank < 3; ++rank) ferry_put((ferry_address){segment, rank, 0}, bytes, sizeof bytes, NULL);
    ferry_fence();
  }
}
C
compile puts
program=(./puts)
for machine in 0 1 2; do boot $machine 3 --machine $machine; done
says "the puts begin" && says "run etcd" || broken "the job has not begun in etcd"
ip netns exec m2 nft 'table ip t { chain c { type filter hook output priority 0; meta length > 1400 drop; }; }' ||
  broken "there is no firewall"
says "now relies on" "[01]" || fail "the log stays in an etcd that has just a majority"
says "node 2 has been expelled" "[01]" || fail "the machine has not been expelled"
