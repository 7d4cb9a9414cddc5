#!/bin/bash
# A get of sealed bytes asks both holders, one by a plain connection within its machine and one by an encrypted one. The
# plain reply is damaged while the other is arriving. The get must give the sealed bytes. CONTROL=1 encrypts nothing.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'EOF'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define CHECK(call) if (call) puts(ferry_last_error()), exit(2)
static unsigned char block[64 << 10];
int main(void) {
  ferry_segment s;
  CHECK(ferry_init());
  CHECK(ferry_alloc(8 * sizeof block, NULL, &s));
  const int64_t value = 0x1111111111111111;
  CHECK(ferry_fill((ferry_address){s, ferry_rank(), 0}, 8 * sizeof block, FERRY_INT64, &value, NULL));
  CHECK(ferry_seal(s));
  if (ferry_rank() == 0) {
    fclose(fopen("ready", "w"));
    while (access("go", F_OK)) usleep(1000);
    CHECK(ferry_get(block, (ferry_address){s, 1, 0}, sizeof block, NULL));
    size_t i = 0;
    while (i < sizeof block && block[i] == 0x11) ++i;
    i < sizeof block ? printf("wrong: FERRY_OK, and byte %zu is 0x%02x, not 0x11\n", i, block[i]) : puts("right");
  }
  fflush(stdout);
  CHECK(ferry_finalize());
}
EOF
compile test
ip netns add m0 && ip netns add m1 && ip link add eth0 netns m0 type veth peer name eth0 netns m1 || exit 2
for m in 0 1; do
  ip -n m$m address add 192.0.2.$((m + 1))/24 dev eth0 && ip -n m$m link set eth0 up && ip -n m$m link set lo up || exit 2
done
tc -n m1 qdisc add dev eth0 root tbf rate 600kbit burst 8kb limit 4mb || exit 2
# One byte of each large packet within machine 0, until the near reply has passed.
ip netns exec m0 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; };
  add rule ip t c iif lo meta l4proto tcp meta length gt 20000 @th,8000,8 set 0x55' || exit 2
export FERRY_DIRECT_GETS=0 # As in any job of more than about 32 ranks.
[[ ${CONTROL:-0} == 1 ]] && export FERRY_ENCRYPT=off
for m in 0 1; do
  ip netns exec m$m timeout -s KILL 100 ferry run --job job --machine $m --machines 2 --meet-in /run/scene --interface eth0 \
    --nodes 2 --pid-file pids$m -- ./test >>log 2>&1 </dev/null &
done
timeout 60 sh -c 'until [ -e ready ] && [ -e pids0 ]; do sleep 0.1; done' || { cat log; exit 2; }
agent=$(grep -o '"agent":[0-9]*' pids0 | sed -n '2s/.*://p')
sleep 1; kill -STOP "$agent" || exit 2
touch go; sleep 0.3; kill -CONT "$agent"
sleep 0.3; ip netns exec m0 nft delete table ip t
wait
grep '^wrong' log && exit 1
grep '^right' log && exit 0
cat log; exit 2
