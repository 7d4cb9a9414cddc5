#!/bin/bash
# Machine 0 keeps the log. Machines 1 and 2 have both copies of rank 1's memory, and lose power. Fifteen times FERRY_EXPEL later they have
# not been expelled, and the job still waits. It goes on once the operator says that they are gone.
# Cause: machine 0 sees exactly what it would in a long cut, after which their copies would be the only ones.
# Fix: none that loses no data. With the argument `control`, they are killed, and their kernel says so.
if [ -z "${INSIDE:-}" ]; then
  unshare --map-root-user --net true || exit 2
  INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
fi
dir=$(mktemp -d); cd "$dir" || exit 2
trap 'kill -9 $(jobs -pr) 2>/dev/null; rm -rf "$dir"' EXIT
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(4096, NULL, &s) || ferry_barrier()) return 2;
  dprintf(1, "rank is ready\n");
  if (ferry_rank() != 0) pause();
  while (ferry_barrier() == FERRY_ERR_TIMEOUT) continue;
  dprintf(1, "rank goes on\n");
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
await() { timeout "$1" sh -c "until grep -qs '$3' $2; do sleep 0.05; done"; }
give_up() { cat log-*; exit 2; }

# Machines 1 and 2 are at the far end of a cable.
unshare --net sh -c 'echo made >far; exec sleep 200' & far=$!
await 10 far made && ip link add eth0 type veth peer name eth0 netns $far || exit 2
up='ip link set lo up && ip addr add $0/24 dev eth0 && ip link set eth0 up'
sh -c "$up" 10.9.0.1 && nsenter -t $far -n sh -c "$up" 10.9.0.2 || exit 2

export FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1 FERRY_LEASE=1s FERRY_EXPEL=2s
for machine in 0 1 2; do
  $([ $machine = 0 ] || echo nsenter -t $far -n) ferry run --meet-in "$PWD" --interface eth0 --job power-$$ --machines 3 \
    --machine $machine --survive --pid-file pids-$machine -- ./test &>log-$machine &
  launchers[machine]=$!
done
for machine in 0 1 2; do await 60 log-$machine "rank is ready" || give_up; done
sleep 2 # The agents have answered each other.

[ $# = 1 ] || nsenter -t $far -n ip link set eth0 down || exit 2
kill -STOP "${launchers[@]:1}"
kill -9 $(grep -ho '"agent": *[0-9]*' pids-[12] | grep -o '[0-9]*$') "${launchers[@]:1}"
await 30 log-0 "rank goes on" && echo "RIGHT: the job went on by itself" && exit 0
for node in 1 2; do timeout 30 ferry drain power-$$ $node --gone || give_up; done
await 30 log-0 "rank goes on" || give_up
echo "DEFECT: the job waited for 15 times FERRY_EXPEL, and went on only at the operator's word"
exit 1
