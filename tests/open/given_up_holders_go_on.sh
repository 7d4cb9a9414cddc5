#!/bin/sh
# Both holders of some memory are cut off from the rest of the job, but not from each other. The operator takes them for dead, and says
# `ferry drain --gone`. The job reports that memory lost, and yet a put and a fence of their own ranks give FERRY_OK.
# (CONTROL=1: the operator first switches them off.) Breaks "LOST means that every copy is gone", and loses a fenced write.
# Cause: the two renew each other's lease, which needs no view store. They cannot tell this from an outage of the store.
# Might mend it: nothing that lets healthy memory carry on while the store is down.
work=$(mktemp -d) && cd "$work" || exit 2
trap 'rm -rf "$work"' EXIT
cat >test.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void await(const char* file) {
  while (access(file, F_OK)) usleep(20000);
}
int main(void) {
  ferry_segment s;
  int64_t value = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &s) || ferry_barrier()) return 2;
  const ferry_address word = {s, 1, 0};
  dprintf(1, "ready\n");
  if (ferry_rank() == 0) {
    await("silent");
    if (system("ferry drain gone 1 --gone && ferry drain gone 2 --gone")) return 2;
    if (ferry_get(&value, word, 8, NULL) == FERRY_ERR_LOST) fclose(fopen("lost", "w"));
  }
  if (ferry_rank() == 1) {
    await("lost");
    if (!ferry_put(word, &value, 8, NULL) && !ferry_fence()) dprintf(1, "DEFECT: a write to lost memory was fenced\n");
  }
  sleep(60);
}
C
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
cat >story.sh <<'SH'
set -e
mount -t tmpfs shm /dev/shm
mount -t tmpfs run /run
export FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=4s
ip link add br0 type bridge
ip link set br0 up
for m in 0 1 2; do
  ip netns add m$m
  ip link add v$m type veth peer name eth0 netns m$m
  ip link set v$m master br0 up
  ip -n m$m addr add 10.9.0.$((m + 1))/24 dev eth0
  ip -n m$m link set eth0 up
  ip -n m$m link set lo up
  nsenter --net=/run/netns/m$m unshare --pid --fork --mount-proc ferry run --meet-in "$PWD" --survive --job gone \
    --interface eth0 --machine $m --machines 3 --nodes 1 --ranks-per-node 1 -- ./test >>log 2>&1 &
done
await() { timeout "$1" sh -c "until $2; do sleep 0.1; done"; }
await 15 '[ "$(grep -c ready log)" = 3 ]'
ip link set v0 nomaster
[ -z "$CONTROL" ] || kill -9 $(ip netns pids m1) $(ip netns pids m2) || true
await 20 'grep -q "gone 2 --gone" log'
touch silent
await 15 '[ -e lost ]'
if await 3 'grep DEFECT log'; then exit 71; fi
echo "Nothing was written to the lost memory."
SH
timeout -s KILL 60 unshare --net --mount --pid --fork --mount-proc --kill-child sh story.sh
case $? in 0) exit 0 ;; 71) exit 1 ;; *) cat log; exit 2 ;; esac
