#!/bin/bash
# firewall.sh RANK_PROGRAM REFUSAL: agents whose ranks have gone must not take a firewall's refusal for the end of their job.
set -eu
if [ $# = 2 ]; then
  unshare --map-root-user --net nft add table ip cut || exit 77
  exec unshare --map-root-user --net "$0" "$1" "$2" inside
fi
ip link set lo up
cd "$(mktemp -d)"
trap 'kill -9 $(jobs -p) 2>/dev/null || true; rm -r "$PWD"' EXIT
export FERRY_EXPEL=1min FERRY_RANKS_PER_NODE=1 FERRY_PORT=7000

for rank in 0 1; do
  "$1" . $rank 2 >output-$rank &
  pids[rank]=$!
done
until grep -q ready output-0 && grep -q ready output-1; do sleep 0.05; done

nft add table ip cut
nft add chain ip cut input '{ type filter hook input priority 0; }'
nft add rule ip cut input tcp dport 7001 "$2"
kill -9 "${pids[0]}"
sleep 2.5
nft delete table ip cut
touch read-1
wait "${pids[1]}"
