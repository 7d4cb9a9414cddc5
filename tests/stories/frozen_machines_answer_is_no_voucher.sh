#!/bin/bash
# The nodes of two machines of six are frozen with their clocks until they are expelled. The others unseal a segment, put
# 42 and fence. The two wake, and reach each other before they reach the job. One fetches through its agent from the
# other, and that answer must not pass for word that it is still a member. With CONTROL=1 they do not reach each other.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >reader.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_address word = {.rank = 1};
  long value = 42;
  if (ferry_init() || ferry_alloc(sizeof value, NULL, &word.segment) || ferry_seal(word.segment)) return 2;
  dprintf(1, "ready in group %d\n", getpgrp());
  const int sleeps = ferry_rank() % 3 == 1;
  while (access(sleeps ? "fenced" : "frozen", F_OK)) usleep(1000);
  if (sleeps) {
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
export FERRY_EXPEL=8s FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1
for m in {0..5}; do
  truncate -s 4096 "clock$m"
  ip netns exec "m$m" env CLOCK_FILE="$PWD/clock$m" LD_PRELOAD="$PWD/clock.so" ferry run --job job --machines 6 \
    --machine "$m" --meet-in folder --interface eth0 --survive -- ./reader &>"log$m" </dev/null &
done
for m in {0..5}; do await 60 "grep -q 'ready in' log$m" || broken "the job has not begun"; done
sleep 1 # The nodes get their leases.

mapfile -t sleepers < <(ip netns pids m1 && ip netns pids m4)
kill -STOP "${sleepers[@]}"
frozen_at=${EPOCHREALTIME/[.,]/}
for m in 1 4; do ip link set "port$m" nomaster; done
((CONTROL)) || for m in 1 4; do ip link set "port$m" master island; done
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
await 15 'grep -q "the get gave" log[14]'
! grep -q 'the get gave FERRY_OK and 0' log[14] || fail "after the fence of 42, a get gave 0"
