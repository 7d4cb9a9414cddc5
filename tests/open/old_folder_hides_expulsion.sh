#!/bin/bash
# Two machines keep their log in the folder. Machine 0 is paused and expelled, and machine 1 fences a write. The folder comes back with just
# what machine 0 knows, and machine 1 cannot reach it yet. Machine 0 wakes, sees no loss, and goes on. It reads the old value with FERRY_OK,
# and both machines fence writes to the same word. (CONTROL=1: the folder loses nothing.)
# Cause: a launcher believes a folder that has all that it knows (FolderLog::catch_up).
# A fix: after a long absence, ask the other launchers how much of the log they know. That does not help if they have gone.
set -u
if [ $# = 0 ]; then
  unshare -n true || exit 2
  timeout 150 unshare -npf --kill-child --mount-proc sh -c "ip link set lo up && mount -t tmpfs shm /dev/shm || exit 2; bash '$0' inside; exit"
  status=$?
  [ $status -le 1 ] || status=2
  exit $status
fi
work=$(mktemp -d) && cd "$work" || exit 2
trap 'tail -n 20 output-*; rm -rf "$work" || rm -rf "$work"' EXIT
cat >word.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
/* The rank that is named has a word. Each rank obeys the file order-RANK: `put N`, `get` or `end`. */
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_status status;
  long word = 1;
  char name[32], order[8];
  if (argc != 2 || ferry_init() || ferry_alloc(4096, NULL, &s)) return 2;
  const ferry_address at = {s, atoi(argv[1]), 0};
  if (ferry_put(at, &word, 8, NULL) || ferry_barrier()) return 2;
  dprintf(1, "ready\n");
  for (sprintf(name, "order-%d", ferry_rank());; usleep(20000)) {
    FILE* file = fopen(name, "r");
    if (!file) continue;
    const int fields = fscanf(file, "%7s %ld", order, &word);
    fclose(file);
    if (fields < 1) continue;
    unlink(name);
    if (*order == 'e') break;
    if (*order == 'g') {
      while ((status = ferry_get(&word, at, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
      dprintf(1, "the get gave %s and %ld\n", ferry_status_name(status), word);
    } else {
      if (ferry_put(at, &word, 8, NULL)) return 2;
      while ((status = ferry_fence()) == FERRY_ERR_TIMEOUT) continue;
      dprintf(1, "has put %ld, and the fence gave %s\n", word, ferry_status_name(status));
    }
  }
  ferry_finalize();
}
C
cc -O2 word.c $(pkg-config --cflags --libs ferry) -o word || exit 2
await() { timeout "$1" sh -c "until grep -Eqs '$3' output-$2; do sleep 0.1; done"; }
signal() { kill "-$1" -- "${launchers[$2]}" $(python3 -c "import json; print(*(-node['group'] for node in json.load(open('pids-$2'))['nodes']))"); }
mkdir folder
export FERRY_EXPEL=3s
for machine in 0 1; do  # Machine 1 lacks root's right to pass over permissions, which stand for the outage here.
  $([ $machine = 0 ] || echo setpriv --bounding-set -dac_override,-dac_read_search) ferry run --meet-in "$PWD/folder" --interface lo \
    --job job --machines 2 --machine $machine --nodes 2 --survive --pid-file pids-$machine -- ./word 0 &>output-$machine &
  launchers[machine]=$!
done
await 30 0 ready && await 30 1 ready || exit 2
sleep 1
run=$(echo folder/.ferry-*/job-job.*)
cp -a "$run" backup || exit 2
signal STOP 0 && await 40 1 "node 0 has been expelled" && sleep 3 || exit 2
echo put 2 >order-2
await 30 1 "the fence gave FERRY_OK" || exit 2
chmod 0 "$run" && sleep 3 || exit 2
[ -n "${CONTROL-}" ] || (cd "$run" && rm $(comm -23 <(ls -A) <(ls -A "$work/backup"))) || exit 2
signal CONT 0
sleep 1
echo get >order-0
await 30 0 "the get gave FERRY_OK and 1" || exit 0
echo put 3 >order-0
echo put 4 >order-2
await 20 0 "put 3, and the fence gave FERRY_OK" && await 5 1 "put 4, and the fence gave FERRY_OK" && echo "Both machines fence writes."
echo "An expelled machine has read an overwritten value."
exit 1
