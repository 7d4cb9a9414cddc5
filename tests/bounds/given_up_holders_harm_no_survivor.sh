#!/bin/sh
# Both holders of some memory are cut off from the rest of the job, but not from each other. The operator takes them for dead, and
# says `ferry drain --gone` without switching them off. Their own ranks can go on using that memory. For the rank that stays in the
# job it is lost, also once the cut has healed, and the others are then told that they have been expelled.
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
    await("expelled");
    if (ferry_get(&value, word, 8, NULL) == FERRY_ERR_LOST) dprintf(1, "it stays lost\n");
  }
  if (ferry_rank() == 1) {
    await("lost");
    if (ferry_put(word, &value, 8, NULL) == FERRY_OK && ferry_fence() == FERRY_OK) dprintf(1, "has written\n");
    while (ferry_get(&value, word, 8, NULL) != FERRY_ERR_EXPELLED) usleep(20000);
    fclose(fopen("expelled", "w"));
  }
  sleep(60);
}
C
# shellcheck disable=SC2046  # Each flag is a word.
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
await 20 'grep -q "gone 2 --gone" log'
touch silent
await 15 '[ -e lost ]'
await 15 'grep -q "has written" log'
ip link set v0 master br0
await 20 'grep -q "it stays lost" log'
SH
unshare --net --mount --pid --fork true || exit 77
timeout -s KILL 90 unshare --net --mount --pid --fork --mount-proc --kill-child sh story.sh
status=$?
cat log
exit $status
