#!/bin/bash
# late_cut.sh FERRY RANK_PROGRAM: machine 1 is cut off for 14 s, after its rank has finalised and before the job is over.
# That rank is still writing its results when the cut heals. Machine 0 keeps the log, and has nothing else left to do.
set -eu
if [ $# = 2 ]; then
  unshare --map-root-user --net ip link add near type veth peer name far || exit 77
  exec unshare --map-root-user --net "$0" "$@" inside
fi
cd "$(mktemp -d)"
trap 'touch cut written; kill -9 $(jobs -pr) 2>/dev/null || true; cat output-*; rm -rf "$PWD"' EXIT
export FERRY_KEEPERS=one FERRY_LEASE=2s FERRY_EXPEL=1h
await() { timeout 60 sh -c "until $1; do sleep 0.05; done"; }

unshare --net sh -c 'touch apart; exec sleep 180' &
far=$!
await "test -e apart"
ip link add near type veth peer name far netns $far
ip link set lo up && ip address add 10.9.0.1/24 dev near && ip link set near up
nsenter -t $far -n sh -ec 'ip link set lo up; ip address add 10.9.0.2/24 dev far; ip link set far up'

options=(--meet-in "$PWD" --job job --machines 2 --survive)
"$1" run "${options[@]}" --machine 0 --interface 10.9.0.1 -- "$2" cut &>output-0 &
keeper=$!
nsenter -t $far -n "$1" run "${options[@]}" --machine 1 --interface 10.9.0.2 -- "$2" written &>output-1 &
late=$!
await "grep -qs finalised output-0 && grep -qs finalised output-1"
sleep 0.5 # Nothing shows that the log has heard of it.

ip link set near down
touch cut
sleep 14
kill -0 $keeper
ip link set near up
touch written
wait $keeper
wait $late
grep -q "has written" output-1
