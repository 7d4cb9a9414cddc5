#!/bin/bash
# Four machines are nearly full of ordinary memory, and have a few exact sums too. One crashes. The sums get new mirrors,
# but the rest finds no room. `ferry status` must say so, and not that the job outlives another crash.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >hold.c <<'END'
#include <ferry.h>
#include <unistd.h>
int main(void) {
  const ferry_alloc_options exact = {.size = sizeof exact, .sums = FERRY_SUMS_EXACT};
  ferry_segment input, sums;
  if (ferry_init() || ferry_alloc(8, &exact, &sums) || ferry_alloc(4 << 20, NULL, &input)) return 2;
  pause();
}
END
compile hold
for m in 0 1 2 3; do
  # shellcheck disable=SC2016  # The inner shell expands it.
  FERRY_MEMORY=10MiB unshare --uts sh -c 'hostname "$0" && exec "$@"' "host$m" ferry run --job job --machine "$m" \
    --machines 4 --meet-in folder --interface lo --survive --pid-file "pids$m" -- ./hold &>>log </dev/null &
done
await_status 90 '.copies.mirrored_bytes >= 16 * 1048576 and .outlives.any == "machine"' || broken "the job does not start"
signal_to KILL node 0 pids2
await_status 90 '[.shards[] | select(.mirror == null and .state == "unprotected")] | length == 2' ||
  broken "the memory has found room"
await_status 10 '.outlives.memory_needs.machines == [1, 3] and .room.lacks_room_now' ||
  fail "the status takes the copies of the sums for copies of all memory"
