#!/bin/bash
# A firewall answers everything between the keeper of the log and both holders of a fenced word with TCP resets, for over twice FERRY_EXPEL
# (a minute by default). Nothing crashes. The holders' launchers exit, and the word is lost. Dropped packets are waited out five times as long.
# Breaks: "cutting off a node may cost time, but never ... data", and "a node never ends itself because it hears nobody".
# Cause: OwnStore::fate_of_keepers takes a reset from a keeper's port for proof that its process has ended.
# Fix: let each launcher hold an idle connection to the keepers' launchers, as agents without one do (agent/tethers.h), and believe a reset
# only once that has been closed. (CONTROL=1: the firewall drops the packets.)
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
await() { for _ in $(seq 300); do eval "$1" && return; sleep 0.05; done; cat output-*; exit 2; }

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

verdict=$([ -n "${CONTROL-}" ] && echo drop || echo "reject with tcp reset")
nft "add table ip wall; add chain ip wall in { type filter hook input priority 0; };
     add rule ip wall in iifname cable meta l4proto udp drop; add rule ip wall in iifname cable meta l4proto tcp $verdict" || exit 2
sleep 8
nft delete table ip wall
touch healed
await 'grep -q "kept$\|lost$\|failed$" output-0'
cat output-*
grep -q 'kept$' output-0 && exit 0
grep -q 'lost$' output-0 && exit 1
exit 2
