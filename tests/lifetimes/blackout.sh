#!/bin/bash
# blackout.sh FERRY RANK_PROGRAM: a job of two machines outlasts a network that is down for well over twice FERRY_EXPEL.
set -eu
if [ $# = 2 ]; then
  unshare --map-root-user --net nft add table ip cut || exit 77
  exec unshare --map-root-user --net "$0" "$@" inside
fi
ip link set lo up
cd "$(mktemp -d)"
trap 'kill -9 $(jobs -p) 2>/dev/null || true; cat output-*; rm -r "$PWD"' EXIT
export FERRY_LEASE=1s FERRY_EXPEL=5s

for machine in 0 1; do
  "$1" run --meet-in "$PWD" --interface lo --job job --machines 2 --machine $machine -- "$2" "$PWD/finish" &>output-$machine &
  pids[machine]=$!
done
until grep -qs "is on node" output-0 && grep -qs "is on node" output-1; do sleep 0.05; done

nft add table ip cut
nft add chain ip cut input '{ type filter hook input priority 0; policy drop; }'
sleep 13
nft delete table ip cut
touch finish
for pid in "${pids[@]}"; do wait "$pid"; done
