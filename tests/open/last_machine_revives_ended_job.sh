#!/bin/bash
# Two machines keep their log in the folder. Machine 1 dies, so machine 0 is the last with a node. It is paused, and a launcher with --rejoin
# takes its place. That finds that no rank has survived, ends the job with status 1, and removes its folder. The folder is restored from a
# backup that is older than what machine 0 knows. Machine 0 wakes, puts back its history, and goes on with the job that has ended.
# (CONTROL=1: the folder is not restored.)
# Cause: FolderLog::put_back trusts is_alone, which is from before the absence. A launcher can have rejoined since.
# A fix: let no launcher that was out of touch put back the log.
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
start() {
  ferry run --meet-in "$PWD/folder" --interface lo --job job --machines 2 --machine $2 --nodes 2 --survive --pid-file pids-$1 ${3-} \
    -- ./word 0 &>output-$1 &
  launchers[$1]=$!
}
start 0 0 && start 1 1 && await 30 0 ready && await 30 1 ready || exit 2
run=$(echo folder/.ferry-*/job-job.*)
cp -a "$run" backup && signal KILL 1 && await 30 0 "node 3 has been expelled" && sleep 2 && signal STOP 0 || exit 2
start 2 0 --rejoin
await 60 2 "no rank survived" || exit 2
wait "${launchers[2]}"
sleep 3
[ ! -e "$run" ] || exit 2
[ -n "${CONTROL-}" ] || { mkdir -p "${run%/*}" && cp -a backup "$run"; } || exit 2
signal CONT 0
sleep 1
echo put 2 >order-0
await 30 0 "the fence gave|ended without" || exit 2
grep -q "the fence gave FERRY_OK" output-0 || exit 0
echo "A job that had ended has gone on, and has fenced a write."
exit 1
