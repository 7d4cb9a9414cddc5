#!/bin/bash
# Of six machines, a reader's and the one that serves its word are frozen with their clocks. The mirror takes over, and
# 42 is put and fenced. The two wake, and reach each other and the old mirror, but not the event log. The reader's get
# must wait until they hear of the failover, and then give 42.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >reader.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char* file) {
  while (access(file, F_OK)) usleep(1000);
}
int main(void) {
  ferry_address word = {.rank = 1};
  long value = 0;
  if (ferry_init() || ferry_alloc(sizeof value, NULL, &word.segment)) return 2;
  for (int turn = 0; ferry_rank() == 4 && turn < 700; ++turn, usleep(1000)) // It comes to rely on the mirror's word.
    if (ferry_get(&value, word, sizeof value, NULL)) return 2;
  dprintf(1, "ready in group %d\n", getpgrp());
  if (ferry_rank() == 0) {
    await("frozen");
    value = 42;
    if (ferry_put(word, &value, sizeof value, NULL) || ferry_fence()) return 2;
    dprintf(1, "42 is fenced\n");
  } else if (ferry_rank() == 4) {
    ferry_request request;
    int done = 0;
    await("fenced");
    ferry_status status = ferry_get(&value, word, sizeof value, &request);
    for (int tests = 0; tests < 300 && !status && !done; ++tests, usleep(1000)) status = ferry_test(&request, &done);
    dprintf(1, "it has asked\n");
    if (!status && !done) status = ferry_wait(&request);
    dprintf(1, "the get gave %s and %ld\n", ferry_status_name(status), value);
  }
  pause();
}
END
compile reader
cc -shared -fPIC "$support/frozen_clock.c" -o clock.so || broken "the clock does not compile"
machines 6 # The mirror of rank 1 is on m2.
export FERRY_EXPEL=120s FERRY_TIMEOUT=60s FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1
for m in {0..5}; do
  truncate -s 4096 "clock$m"
  ip netns exec "m$m" env CLOCK_FILE="$PWD/clock$m" LD_PRELOAD="$PWD/clock.so" ferry run --job job \
    --machines 6 --machine "$m" --meet-in folder --interface eth0 --survive -- ./reader &>"log$m" </dev/null &
done
for m in {0..5}; do await 60 "grep -q 'ready in' log$m" || broken "the job has not begun"; done

# route add|delete: cuts the sleepers off from the machine that keeps the log, or ends that.
route() {
  for m in 1 4; do
    ip -n m0 route "$1" blackhole "192.0.2.$((m + 1))" && ip -n "m$m" route "$1" blackhole 192.0.2.1 ||
      broken "there is no such route"
  done
}

mapfile -t sleepers < <(ip netns pids m1 && ip netns pids m4)
kill -STOP "${sleepers[@]}"
frozen_at=${EPOCHREALTIME/[.,]/}
route add
touch frozen
await 90 'grep -q "42 is fenced" log0' || broken "the others have not gone on"
touch fenced

# Their clocks miss whole seconds, and must not go back.
missed=$(((${EPOCHREALTIME/[.,]/} - frozen_at) / 1000000 + 2))
for m in 1 4; do
  python3 -c 'import struct, sys; open(sys.argv[1], "r+b").write(struct.pack("ll", *map(int, sys.argv[2:])))' \
    "clock$m" "$(sed -n 's/^ready in group //p' "log$m")" "$missed" || broken "the clock was not set"
done
while ((${EPOCHREALTIME/[.,]/} < frozen_at + missed * 1000000)); do sleep 0.01; done
kill -CONT "${sleepers[@]}"
await 60 'grep -q "it has asked" log4' || broken "the reader has not woken"
route delete
await 90 'grep -q "the get gave" log4' || fail "the get has not returned"
grep -q 'the get gave FERRY_OK and 42' log4 || fail "after the fence of 42, $(grep 'the get gave' log4)"
