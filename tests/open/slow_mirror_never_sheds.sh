#!/bin/bash
# K50. One machine of four has a link of 30 Mbit/s, a tenth of the others'. Nobody writes to the memory that it serves,
# but it mirrors memory that is written, and holds those writes up. It never sheds. Breaks model.md: "After about 6
# leases its node sheds its mirrored memory".
# Cause: Shedding::is_suspect goes only by the lag of the node's own mirrors.
# Fix: let a primary tell a mirror that lags to test itself. With the argument `control`, every rank writes.
[ -n "$IN_NAMESPACE" ] || { unshare -nm true || exit 2; IN_NAMESPACE=1 exec unshare -nm "$0" "$@"; }
ip link set lo up || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  static char data[256 << 10];
  if (ferry_init() || ferry_alloc(sizeof data, NULL, &s)) return 2;
  for (fclose(fopen("began", "w")); access("end", F_OK); usleep(20000), memset(data, *data + 1, sizeof data))
    if (ferry_rank() != 3 || argc > 1)
      ferry_put((ferry_address){s, ferry_rank(), 0}, data, sizeof data, NULL), ferry_fence();
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
mount -t tmpfs none /run && ip link add switch type bridge && ip addr add 10.9.0.9/24 dev switch &&
  ip link set switch up || exit 2
for m in 0 1 2 3; do
  shape="root tbf rate $((m == 3 ? 30 : 300))mbit burst 64k limit 8m"
  ip netns add m$m && ip link add v$m master switch up type veth peer name eth0 netns m$m &&
    tc qdisc add dev v$m $shape &&
    ip netns exec m$m sh -ec "ip link set lo up; ip addr add 10.9.0.1$m/24 dev eth0; ip link set eth0 up
      tc qdisc add dev eth0 $shape" || exit 2
  FERRY_MIRROR_WIDTH=1 ip netns exec m$m timeout -s KILL 40 ferry run --job slow$$ --machines 4 --machine $m \
    --meet-in "$dir" --interface eth0 -- ./test "$@" >log$m 2>&1 &
done
timeout 22 sh -c "until ip netns exec m0 ferry status slow$$ >>status; grep -q 'is slow' status; do sleep 1; done"
touch end; wait
[ -e began ] && [ -s status ] || { cat log* status; exit 2; }
grep "is slow" status && exit 0
echo "DEFECT: after 20 leases the slow node still mirrors"; exit 1
