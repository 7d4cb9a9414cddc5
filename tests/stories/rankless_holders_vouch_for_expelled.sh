#!/bin/bash
# The ranks of machines 3 and 4 die, and their nodes live on. Those two and machine 1 are frozen with their clocks. Only
# 1 is expelled, since the others are the last holders of a shard. The rest seal a sealed segment again, unseal it, put 42
# and flush. The three wake, and reach each other before the job. The rank of 1 must not get the sealed bytes on the
# word of the other two. With CONTROL=1 they do not reach each other.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >reader.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  ferry_address word = {.rank = 0};
  long value = 42;
  if (ferry_init() || ferry_alloc(8 << 20, NULL, &word.segment) || ferry_seal(word.segment)) return 2;
  dprintf(1, "ready in group %d\n", getpgrp());
  const int sleeps = ferry_rank() == 1;
  for (long sealed, turn = 0; turn < 10; ++turn)
    if (ferry_get(&sealed, word, sizeof sealed, NULL)) return 2;
  dprintf(1, "it is cached\n");
  while (access("cached", F_OK)) usleep(1000);
  if (ferry_rank() == 3 || ferry_rank() == 4) abort();
  while (access(sleeps ? "fenced" : "frozen", F_OK)) usleep(1000);
  if (sleeps) {
    const ferry_status status = ferry_get(&value, word, sizeof value, NULL);
    dprintf(1, "the get gave %s and %ld\n", ferry_status_name(status), value);
  } else if (ferry_seal(word.segment) == FERRY_ERR_RANKS_FAILED) {
    ferry_unseal(word.segment); // The put shows whether it has.
    if (ferry_rank() == 0 && !ferry_put(word, &value, sizeof value, NULL) && !ferry_flush(0)) dprintf(1, "42 is fenced\n");
  }
  pause();
}
END
compile reader
cc -shared -fPIC "$support/frozen_clock.c" -o clock.so || broken "the clock does not compile"
machines 6
ip link add island type bridge && ip link set island up || broken "there is no second bridge"
export FERRY_EXPEL=8s FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1
for m in {0..5}; do
  truncate -s 4096 "clock$m"
  ip netns exec "m$m" env CLOCK_FILE="$PWD/clock$m" LD_PRELOAD="$PWD/clock.so" ferry run --job job --machines 6 \
    --machine "$m" --meet-in folder --interface eth0 --survive -- ./reader &>"log$m" </dev/null &
done
for m in {0..5}; do await 60 "grep -q 'ready in' log$m" || broken "the job has not begun"; done
for m in {0..5}; do await 60 "grep -q 'is cached' log$m" || broken "the ranks have not read the segment"; done
touch cached
for m in 3 4; do await 60 "grep -q 'was killed' log$m" || broken "rank $m has not died"; done
sleep 2

mapfile -t sleepers < <(for m in 1 3 4; do ip netns pids "m$m"; done)
kill -STOP "${sleepers[@]}"
frozen_at=${EPOCHREALTIME/[.,]/}
for m in 1 3 4; do ip link set "port$m" nomaster; done
((CONTROL)) || for m in 1 3 4; do ip link set "port$m" master island; done
touch frozen
await 90 'grep -q "node 1 has been expelled" log0' || broken "node 1 was not expelled"
if ! await 10 'grep -q "42 is fenced" log0'; then # To wait for 3 and 4 is right, until they are back.
  for m in 3 4; do ip link set "port$m" master hub && ip netns pids "m$m" | xargs kill -CONT; done
  await 90 'grep -q "42 is fenced" log0' || fail "the unsealing never ends"
  exit 0
fi
touch fenced

# Their clocks miss whole seconds, and must not go back.
missed=$(((${EPOCHREALTIME/[.,]/} - frozen_at) / 1000000 + 2))
for m in 1 3 4; do
  python3 -c 'import struct, sys; open(sys.argv[1], "r+b").write(struct.pack("ll", *map(int, sys.argv[2:])))' \
    "clock$m" "$(sed -n 's/^ready in group //p' "log$m")" "$missed" || broken "the clock was not set"
done
while ((${EPOCHREALTIME/[.,]/} < frozen_at + missed * 1000000)); do sleep 0.01; done
kill -CONT "${sleepers[@]}"
await 15 'grep -q "the get gave" log1'
! grep -q 'the get gave FERRY_OK and 0' log1 || fail "after the fence of 42, a get gave 0"
