#!/bin/bash
# Three machines run the job's etcd, and each sync in their shared folder takes three leases. One loses power, and a second does as soon
# as all memory has two copies again. The last has a copy of everything, but no log. (CONTROL=1: syncs take no extra time.)
# Cause: the log leaves etcd only for a folder that has just taken a write, and the repair is over before that.
# Fix: none that is free. Without the trial the log could move to a disk that hangs, and a repair that waited would risk the data.
if [ -z "${INSIDE:-}" ]; then
  command -v etcd >/dev/null && unshare --map-root-user --net nft add table ip cut || exit 2
  INSIDE=1 exec unshare --map-root-user --net "$0"
fi
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'kill -9 $(jobs -pr) 2>/dev/null; sleep 1; rm -rf "$dir"' EXIT
ip link set lo up && nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; }' || exit 2
cat >slow.c <<'C'
#include <sys/syscall.h>
#include <unistd.h>
/* etcd makes its system calls itself, so its own disk stays quick. */
int fsync(int fd) {
  if (access("slow", F_OK) == 0) sleep(6);
  return syscall(SYS_fsync, fd);
}
C
cat >keep.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
/* Every rank fences one word. Once the file `go` exists, the survivor reads all the words. */
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(4096, NULL, &s)) return 2;
  long word = 1000 + ferry_rank();
  if (ferry_put((ferry_address){s, ferry_rank(), 0}, &word, 8, NULL) || ferry_barrier()) return 2;
  puts("ready"), fflush(stdout);
  while (access("go", F_OK)) usleep(20000);
  for (int rank = 0; rank < ferry_size(); ++rank) {
    ferry_status status;
    while ((status = ferry_get(&word, (ferry_address){s, rank, 0}, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
    if (status != FERRY_OK || word != 1000 + rank) return 1;
  }
  while (ferry_barrier() == FERRY_ERR_TIMEOUT) continue;
  puts("has gone on"), fflush(stdout);
  ferry_finalize();
}
C
cc -shared -fPIC slow.c -o slow.so && cc keep.c $(pkg-config --cflags --libs ferry) -o keep || exit 2
export FERRY_LEASE=2s FERRY_EXPEL=8s FERRY_LOG=debug
for machine in 0 1 2; do
  LD_PRELOAD=$dir/slow.so ferry run --meet-in "$dir" --interface lo --port 70${machine}0 --job job --machines 3 --machine $machine \
    --survive -- ./keep &>log-$machine &
  pids[machine]=$!
done
await() { timeout "$1" sh -c "until grep -qs '$3' log-$2; do sleep 0.05; done"; }
cut_power() {
  nft "add rule ip cut input th dport 70${1}0-70${1}9 drop; add rule ip cut input th sport 70${1}0-70${1}9 drop" && kill -9 "${pids[$1]}"
}
for machine in 0 1 2; do await 30 $machine '^ready' || exit 2; done
[ -n "${CONTROL:-}" ] || touch slow
cut_power 1 || exit 2
# After three joins, two shards have each had a failover and a repair.
await 30 0 'node 0: view \([7-9]\|[1-9][0-9]\): .* 0 shards at risk' && cut_power 2 || exit 2
rm -f slow
touch go
await 40 0 'has gone on' && echo "RIGHT: the last machine has read every fenced word, and gone on" && exit 0
tail -5 log-0
grep -q 'taken over its log' log-* && exit 2
echo "DEFECT: the last machine had a copy of everything, but the log was still in etcd, and the job never went on"
exit 1
