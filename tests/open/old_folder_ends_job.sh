#!/bin/bash
# Two healthy machines keep their log in the folder where they met. Its file server is away for 3 s, and comes back with an older disk.
# The keeper ends at once, and the other a minute later, with all fenced memory, though each has the whole log.
# (CONTROL=1: the folder comes back as it was. CONTROL=2: it goes back to the older state without an outage.)
# Cause: a launcher that was out of touch cannot tell whether others went on without it, in files that are lost too (FolderLog::put_back).
# A fix: ask the other launchers how much of the log they know, and put it back if none knows more.
set -u
if [ $# = 0 ]; then
  unshare -n true || exit 2
  timeout 100 unshare -npf --kill-child --mount-proc sh -c "ip link set lo up && mount -t tmpfs shm /dev/shm || exit 2; bash '$0' inside; exit"
  status=$?
  [ $status -le 1 ] || status=2
  exit $status
fi
work=$(mktemp -d) && cd "$work" || exit 2
trap 'cat output-*; rm -rf "$work"' EXIT
cat >keep.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
/* Every rank fences one word. Once the file `go` exists, it reads that of the other. */
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(4096, NULL, &s)) return 2;
  long word = 1000 + ferry_rank();
  if (ferry_put((ferry_address){s, ferry_rank(), 0}, &word, 8, NULL) || ferry_barrier()) return 2;
  dprintf(1, "ready\n");
  while (access("go", F_OK)) usleep(20000);
  while (ferry_get(&word, (ferry_address){s, 1 - ferry_rank(), 0}, 8, NULL) == FERRY_ERR_UNREACHABLE) continue;
  dprintf(1, "has read %ld\n", word);
  ferry_finalize();
}
C
cc -O2 keep.c $(pkg-config --cflags --libs ferry) -o keep || exit 2
await() { timeout "$1" sh -c "until grep -qs '$3' output-$2; do sleep 0.05; done"; }
mkdir folder
for machine in 0 1; do  # Without root's right to pass over permissions, which stand for the outage here.
  setpriv --bounding-set -dac_override,-dac_read_search ferry run --meet-in "$PWD/folder" --interface lo --job job --machines 2 \
    --machine $machine --survive --pid-file pids-$machine -- ./keep &>output-$machine &
done
await 30 0 ready && await 30 1 ready || exit 2
sleep 1
run=$(echo folder/.ferry-*/job-job.*)
cp -a "$run" backup || exit 2
ferry drain job 1 --force --no-wait && ferry drain job 1 --undo || exit 2  # Any event will do.
sleep 1
[ "${CONTROL-}" = 2 ] || { chmod 0 "$run" && sleep 3; } || exit 2
if [ "${CONTROL-}" != 1 ]; then
  newer=$(comm -23 <(ls -A "$run") <(ls -A backup))
  [ -n "$newer" ] && (cd "$run" && rm $newer) || exit 2
fi
chmod 700 "$run"
sleep 5
touch go
await 10 0 "has read 1001" && await 10 1 "has read 1000" && exit 0
grep -q "log has been removed" output-* || exit 2
echo "The job has ended, though both of its machines were healthy."
exit 1
