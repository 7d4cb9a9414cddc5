#!/bin/bash
# Three machines keep their log in the folder, where all write since an earlier pause. Machine 0 is paused for about 1 s. The others take over
# its memory and fence writes. Then they crash, and the folder goes back to a state older than any machine knows. Machine 0 was out of touch for
# less than 2 s, so it puts back its history, which lacks the takeover, goes on, and reads an overwritten value with FERRY_OK.
# (CONTROL=1: the folder loses nothing, and the get gives FERRY_ERR_LOST. SIG=STOP: the others are only paused.)
# Cause: FolderLog::put_back takes an absence of less than kShortAbsence for none, but a failover takes less than that.
# A fix: go on after a loss only once every other machine with a node has put back or confirmed what it knows; otherwise end.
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
  if (argc != 2 || ferry_init()) return 2;
  dprintf(1, "started\n");
  while (access("go", F_OK)) usleep(20000);
  if (ferry_alloc(4096, NULL, &s)) return 2;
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
export FERRY_EXPEL=9s
ferry=$(command -v ferry)
for machine in 0 1 2; do  # None finds etcd.
  PATH=/nowhere "$ferry" run --meet-in "$PWD/folder" \
    --interface lo --job job --machines 3 --machine $machine --survive --pid-file pids-$machine -- ./word 0 &>output-$machine &
  launchers[machine]=$!
done
for machine in 0 1 2; do await 30 $machine started || exit 2; done
run=$(echo folder/.ferry-*/job-job.*)
zero="${launchers[0]} $(python3 -c "import json; print(*(-node['group'] for node in json.load(open('pids-0'))['nodes']))")"
kill -STOP -- $zero && sleep 6 && kill -CONT -- $zero && sleep 3 || exit 2  # From now on the others write to the folder themselves.
touch go
await 30 0 ready && await 30 1 ready || exit 2
sleep 1
cp -a "$run" backup || exit 2
ferry drain job 2 --force --no-wait && ferry drain job 2 --undo || exit 2  # Any event will do.
sleep 3
others="${launchers[*]:1} $(python3 -c "import json; print(*(-json.load(open(f'pids-{m}'))['nodes'][0]['group'] for m in (1, 2)))")"
began=$(date +%s%3N)
kill -STOP -- $zero || exit 2
for value in 2 3 4 5; do  # The first still reaches the paused agent.
  echo put $value >order-1
  timeout 5 sh -c "until grep -qs 'put $value, and the fence gave FERRY_OK' output-1; do sleep 0.01; done" || exit 2
done
kill -${SIG-KILL} -- $others
[ -n "${CONTROL-}" ] || (cd "$run" && rm $(comm -23 <(ls -A) <(ls -A "$work/backup"))) || exit 2
kill -CONT -- $zero
(($(date +%s%3N) - began < 1800)) || exit 2
sleep 5
echo get >order-0
await 50 0 "the get gave" && grep -q "the get gave FERRY_OK and [1-4]" output-0 || exit 0
echo "An overwritten value has been read."
exit 1
