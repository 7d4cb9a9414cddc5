#!/bin/bash
# Two machines keep their log in the folder where they met. That folder becomes read-only, and then the second machine is killed. The first is healthy,
# keeps the log and has a copy of everything, but waits for as long as the folder stays so. (CONTROL=1: the folder stays writable.)
# Cause: an event counts only once it is in the folder. The keeper cannot close the log there, and does not know whether the other machine can write.
# Going on in memory regardless would let a cut make two jobs. The launchers would have to agree to do without the folder.
if [ $# = 0 ]; then
  unshare -rm true || exit 2
  exec timeout 100 unshare -rm "$0" inside
fi
work=$(mktemp -d) && cd "$work" || exit 2
trap 'kill -9 $(jobs -pr) 2>/dev/null; cat output-*; umount -l folder; rm -rf "$work"' EXIT
cat >keep.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
/* Every rank fences one word. Once the file `go` exists, rank 0 reads that of rank 1. */
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(4096, NULL, &s)) return 2;
  long word = 1000 + ferry_rank();
  if (ferry_put((ferry_address){s, ferry_rank(), 0}, &word, 8, NULL) || ferry_barrier()) return 2;
  puts("ready"), fflush(stdout);
  while (access("go", F_OK)) usleep(20000);
  while (ferry_get(&word, (ferry_address){s, 1, 0}, 8, NULL) == FERRY_ERR_UNREACHABLE) continue;
  printf("has read %ld\n", word), fflush(stdout);
  ferry_finalize();
}
C
cc -O2 keep.c $(pkg-config --cflags --libs ferry) -o keep || exit 2
mkdir folder && mount -t tmpfs none folder || exit 2
await() { timeout "$1" sh -c "until grep -qs '$3' output-$2; do sleep 0.05; done"; }

export FERRY_LEASE=1s FERRY_EXPEL=3s
for machine in 0 1; do
  ferry run --meet-in "$PWD/folder" --interface lo --job job --machines 2 --machine $machine --survive -- ./keep &>output-$machine &
  launchers[machine]=$!
done
await 30 0 ready && await 30 1 ready || exit 2
[ -n "$CONTROL" ] || mount -o remount,bind,ro folder || exit 2
kill -9 "${launchers[1]}"
sleep 2  # Its janitor ends its node.
touch go
await 15 0 "has read 1001" && exit 0
mount -o remount,bind,rw folder && await 30 0 "has read 1001" || exit 2
echo "The failover came only once the folder was writable again."
exit 1
