#!/bin/bash
# One of three machines crashes, and the job's etcd shrinks to the first machine's member. Within a second that process alone is stopped, for
# over twice FERRY_EXPEL and 15 s. Its launcher, which still runs, gives the job up.
# Breaks: "pausing a node may cost time, but never ... data".
# Cause: the launcher has not yet heard from etcd that its member is the only one, so OwnStore::fate_of_keepers wants two of three to accept.
# Fix: let the second launcher tell the first directly that it has stood back. (CONTROL=1: the pause begins 4 s later.)
work=$(mktemp -d) && cd "$work" || exit 2
trap 'kill -9 $(jobs -pr) 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT
trap 'exit 2' TERM
cat >idle.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  if (ferry_init() || ferry_barrier()) return 2;
  puts("ready"), fflush(stdout);
  pause();
}
C
cc idle.c $(pkg-config --cflags --libs ferry) -o idle || exit 2
await() { for _ in $(seq 2000); do eval "$1" && return; sleep 0.01; done; cat output-*; exit 2; }
export FERRY_LEASE=500ms FERRY_EXPEL=1500ms FERRY_LOG=info
for machine in 0 1 2; do
  ferry run --meet-in "$work" --interface lo --job "paused-$$" --survive --machines 3 --machine $machine -- ./idle &>output-$machine &
  pids[machine]=$!
done
await '[ "$(cat output-* | grep -c ready)" = 3 ]'
member=$(pgrep -x etcd -P "${pids[0]}") || exit 2
kill -9 "${pids[1]}"
await 'grep -q "cannot outlive machine 0" output-2'
[ -z "${CONTROL-}" ] || sleep 4
kill -STOP "$member"
sleep 21
cat output-0
grep -q "cannot go on" output-0 && exit 1
[ -n "${CONTROL-}" ] || ! grep -q "the only member" output-0 || exit 2
exit 0
