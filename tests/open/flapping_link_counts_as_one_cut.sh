#!/bin/sh
# The link of one of four machines is down for 2.8 s and up for 0.4 s, again and again. No cut lasts for FERRY_EXPEL, which is 8 s
# here, and yet that machine is expelled. Nothing mirrored is lost. (CONTROL=1: the link is up for 2 s.)
# Breaks model.md, of a cut that is shorter than FERRY_EXPEL: "No rank fails".
# Cause: a silent node is pinged only over a connection, and the kernel repeats a dial's first packet only once a second.
# Might mend it: go on sending datagrams to a silent node, and dial anew as soon as one arrives after a gap.
work=$(mktemp -d) && cd "$work" || exit 2
trap 'rm -rf "$work"' EXIT
cat >wait.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(8, NULL, &s) || ferry_barrier()) return 2;
  puts("ready"), fflush(stdout);
  sleep(60);
}
C
cc wait.c $(pkg-config --cflags --libs ferry) -o wait || exit 2
cat >story.sh <<'SH'
set -e
mount -t tmpfs shm /dev/shm
mount -t tmpfs run /run
ip link add br0 type bridge
ip link set br0 up
for m in 0 1 2 3; do
  ip netns add m$m
  ip link add v$m type veth peer name eth0 netns m$m
  ip link set v$m master br0 up
  ip -n m$m addr add 10.9.0.$((m + 1))/24 dev eth0
  ip -n m$m link set eth0 up
  ip -n m$m link set lo up
  FERRY_EXPEL=8s nsenter --net=/run/netns/m$m ferry run --meet-in "$PWD" --survive --job flap --interface eth0 \
    --machine $m --machines 4 --nodes 1 --ranks-per-node 1 -- ./wait >>log 2>&1 &
done
timeout 15 sh -c 'until [ "$(grep -c ready log)" = 4 ]; do sleep 0.1; done'
[ -z "$CONTROL" ] && up=0.4 || up=2
end=$(($(date +%s) + 22))
while [ "$(date +%s)" -lt $end ]; do
  ip link set v3 nomaster
  sleep 2.8
  ip link set v3 master br0
  sleep $up
  if grep -m1 'has been expelled' log; then exit 71; fi
done
echo "No node has been expelled."
SH
timeout -s KILL 60 unshare --net --mount --pid --fork --mount-proc --kill-child sh story.sh
case $? in 0) exit 0 ;; 71) exit 1 ;; *) cat log; exit 2 ;; esac
