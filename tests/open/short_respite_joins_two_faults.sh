#!/bin/sh
# One of four machines has one fault after another, with a short respite between them. None lasts for FERRY_EXPEL, which is 12 s
# here, and yet that machine is expelled. Nothing mirrored is lost. Two jobs show it side by side:
#   flap: the link is down for 2.8 s and up for 0.01 s, again and again.
#   half: large packets are lost for 11.5 s, all is well for 0.3 s, and then the link is down for 10 s.
# (CONTROL=1: each respite lasts for 4 s.)
# Breaks model.md, of a cut that is shorter than FERRY_EXPEL: "No rank fails".
# Cause: a silence ends only with an answer. A silent node is called eight times in a lease, and a path that was blocked by a
# half-failure opens only once a stalled connection has sent again, or has timed out and been replaced.
# Might mend it: call more often, and try a blocked path over a new connection as well. Some respite will always be too short.
# Too short is under an eighth of a lease after a cut, or a lease or two after a half-failure.
work=$(mktemp -d) && cd "$work" || exit 2
trap 'rm -rf "$work"' EXIT
cat >put.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
static char bytes[16384];
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(sizeof bytes, NULL, &s) || ferry_barrier()) return 2;
  puts("ready"), fflush(stdout);
  for (;; usleep(50000)) {
    for (int rank = 0; rank < 4; ++rank) ferry_put((ferry_address){s, rank, 0}, bytes, sizeof bytes, NULL);
    ferry_fence();
  }
}
C
cc put.c $(pkg-config --cflags --libs ferry) -o put || exit 2
cat >story.sh <<'SH'
set -e
mkdir $1 && cd $1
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
  FERRY_EXPEL=12s nsenter --net=/run/netns/m$m ferry run --meet-in "$PWD" --survive --job $1 --interface eth0 \
    --machine $m --machines 4 --nodes 1 --ranks-per-node 1 -- ../put >>log 2>&1 &
done
timeout 15 sh -c 'until [ "$(grep -c ready log)" = 4 ]; do sleep 0.1; done'
cut_for() { ip link set v3 nomaster && sleep $1 && ip link set v3 master br0; }
respite() { [ -z "$CONTROL" ] && sleep $1 || sleep 4; }
firewall() { nsenter --net=/run/netns/m3 nft "$1"; }
if [ $1 = flap ]; then
  for turn in 1 2 3 4 5 6 7; do cut_for 2.8 && respite 0.01; done
else
  firewall 'table ip t { chain c { type filter hook input priority 0; meta length > 1400 drop; }; }'
  sleep 11.5
  firewall 'delete table ip t'
  respite 0.3
  cut_for 10
fi
if grep -m1 'has been expelled' log; then exit 71; fi
echo "No node has been expelled."
SH
tell() {
  timeout -s KILL 80 unshare --net --mount --pid --fork --mount-proc --kill-child sh story.sh $1 >$1.out 2>&1
  echo $? >$1.status
}
tell flap &
tell half
wait
grep . flap.out half.out
grep -qx 71 ./*.status && exit 1
[ "$(sort -u ./*.status)" = 0 ] || { cat ./*/log; exit 2; }
