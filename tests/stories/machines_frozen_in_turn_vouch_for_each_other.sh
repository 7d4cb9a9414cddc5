#!/bin/bash
# A machine is frozen with its clock, and 4 s later its mirror's machine too, until both are expelled. The others unseal
# a segment, put 42 and fence. The two wake, and reach each other before the job. The second knows that the first holds
# nothing any more. Its word alone must not get the first one's rank the sealed bytes.
# With CONTROL=1 they do not reach each other.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >reader.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_address word = {.rank = 1};
  long value = 42, block[4096];
  if (ferry_init() || ferry_alloc(sizeof block, NULL, &word.segment) || ferry_seal(word.segment)) return 2;
  for (long sealed, turn = 0; turn < 200; ++turn, usleep(1000))
    if (ferry_get(&sealed, word, sizeof sealed, NULL)) return 2;
  dprintf(1, "ready in group %d\n", getpgrp());
  const int sleeps = ferry_rank() == 1 || ferry_rank() == 2;
  while (access(sleeps ? "fenced" : "frozen", F_OK)) usleep(1000);
  if (sleeps) {
    for (int turn = 0; ferry_rank() == 4 && turn < 6; ++turn) { // Until it no longer asks the silent mirror.
      ferry_request request;
      if (ferry_get(block, word, sizeof block, &request)) break;
      for (int done = 0, tests = 0; tests < 30 && !done; ++tests, usleep(1000)) ferry_test(&request, &done);
      ferry_abandon(&request);
    }
    const ferry_status status = ferry_get(&value, word, sizeof value, NULL);
    dprintf(1, "the get gave %s and %ld\n", ferry_status_name(status), value);
  } else if (ferry_unseal(word.segment) == FERRY_ERR_RANKS_FAILED && ferry_rank() == 0) {
    if (!ferry_put(word, &value, sizeof value, NULL) && !ferry_fence()) dprintf(1, "42 is fenced\n");
  }
  pause();
}
END
compile reader
cc -shared -fPIC "$support/frozen_clock.c" -o clock.so || broken "the clock does not compile"
machines 6
ip link add island type bridge && ip link set island up || broken "there is no second bridge"
export FERRY_CACHE=0B FERRY_EXPEL=8s FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1
for m in {0..5}; do
  truncate -s 4096 "clock$m"
  ip netns exec "m$m" env CLOCK_FILE="$PWD/clock$m" LD_PRELOAD="$PWD/clock.so" ferry run --job job --machines 6 \
    --machine "$m" --meet-in folder --interface eth0 --survive -- ./reader &>"log$m" </dev/null &
done
for m in {0..5}; do await 60 "grep -q 'ready in' log$m" || broken "the job has not begun"; done
sleep 1 # The nodes get their leases.

declare -A frozen_at
sleepers=()
for m in 1 2; do
  mapfile -t pids < <(ip netns pids "m$m")
  kill -STOP "${pids[@]}"
  frozen_at[$m]=${EPOCHREALTIME/[.,]/}
  sleepers+=("${pids[@]}")
  ip link set "port$m" nomaster
  ((m == 1)) || break
  sleep 4 # Its memory fails over, and gets new mirrors.
  await 60 'ip netns exec m0 ferry status >log-status && ! grep -q "every copy" log-status' || broken "there is no repair"
done
((CONTROL)) || for m in 1 2; do ip link set "port$m" master island; done
touch frozen
await 90 'grep -q "42 is fenced" log0' || broken "the others have not gone on"
touch fenced

# Their clocks miss whole seconds, and must not go back.
wake_at=0
for m in 1 2; do
  missed=$(((${EPOCHREALTIME/[.,]/} - frozen_at[$m]) / 1000000 + 2))
  ((m == 1)) || missed=$(((wake_at - frozen_at[$m]) / 1000000))
  python3 -c 'import struct, sys; open(sys.argv[1], "r+b").write(struct.pack("ll", *map(int, sys.argv[2:])))' \
    "clock$m" "$(sed -n 's/^ready in group //p' "log$m")" "$missed" || broken "the clock was not set"
  ((m == 2)) || wake_at=$((frozen_at[$m] + missed * 1000000))
done
while ((${EPOCHREALTIME/[.,]/} < wake_at)); do sleep 0.01; done
kill -CONT "${sleepers[@]}"
await 15 'grep -q "the get gave" log1'
! grep -q 'the get gave FERRY_OK and 0' log[12] || fail "after the fence of 42, a get gave 0"
