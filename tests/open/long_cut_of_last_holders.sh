#!/bin/bash
# Both holders of a fenced word are cut off from the rest of the job and from its log, for more than ten times FERRY_EXPEL (five minutes by
# default). Nothing crashes. They are taken for crashed, and the word is lost. An outage of the whole network of that length ends the job.
# Breaks: "cutting off a node may cost time, but never ... data", and "No expulsion takes the last holder of a shard".
# Cause: no packet tells such machines from ones that have lost power, and collectives would wait for those for ever. So Expulsions::judge
# gives them up after kExpelsForLastCopies, and their launchers give up the log as late (OwnStore::silence_limit).
# Fix: it needs word from outside, such as an operator's or the batch system's, that a machine is gone. A larger FERRY_EXPEL puts it off.
# (CONTROL=1: the cut lasts five times FERRY_EXPEL.)
if [ "${1-}" != inside ]; then
  unshare --net true || exit 2
  timeout 60 unshare --net bash "$0" inside
  status=$?
  exit $((status > 1 ? 2 : status))
fi
work=$(mktemp -d) && cd "$work" || exit 2
trap 'kill -9 $(jobs -pr) 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT
trap 'exit 2' TERM
cat >word.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment segment;
  long word = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &segment)) return 2;
  const ferry_address at = {segment, 1, 0};
  if ((ferry_rank() == 0 && ferry_put(at, &word, 8, NULL)) || ferry_barrier()) return 2;
  puts("fenced"), fflush(stdout);
  while (access("healed", F_OK)) usleep(20000);
  ferry_status status;
  while ((status = ferry_get(&word, at, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
  puts(status == FERRY_OK && word == 42 ? "kept" : status == FERRY_ERR_LOST ? "lost" : "failed"), fflush(stdout);
  pause();
}
C
cc word.c $(pkg-config --cflags --libs ferry) -o word || exit 2
await() { for _ in $(seq 200); do eval "$1" && return; sleep 0.05; done; cat output-*; exit 2; }

# Machine 0 keeps the log. Machines 1 and 2 hold the word, and are at the far end of one cable.
unshare --net sleep 60 &
far=$!
await '[ "$(readlink /proc/$far/ns/net)" != "$(readlink /proc/self/ns/net)" ]'
ip link add cable type veth peer name cable netns $far || exit 2
sh -c 'ip addr add 10.9.0.1/24 dev cable; ip link set cable up; ip link set lo up'
nsenter -t $far -n sh -c 'ip addr add 10.9.0.2/24 dev cable; ip link set cable up; ip link set lo up'
export FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1 FERRY_LEASE=500ms FERRY_EXPEL=1500ms
for machine in 0 1 2; do
  nsenter -t $((machine == 0 ? $$ : far)) -n ferry run --meet-in "$work" --interface cable --job cut --survive \
    --machines 3 --machine $machine -- ./word &>output-$machine &
done
await '[ "$(cat output-* | grep -c fenced)" = 3 ]'

ip link set cable down
sleep "$([ -n "${CONTROL-}" ] && echo 7.5 || echo 19)"
ip link set cable up
touch healed
await 'grep -q "kept$\|lost$\|failed$" output-0'
cat output-*
grep -q 'kept$' output-0 && exit 0
grep -q 'lost$' output-0 && exit 1
exit 2
