#!/bin/bash
# unlaunched_cuts.sh RANK_PROGRAM STORY: three nodes without a launcher, of which node 0 keeps the view.
#   cut      Nothing gets through for over ten times FERRY_EXPEL. Nothing may be lost.
#   host     Node 0 loses power. The others say what to do, and end once their ranks have.
#   holders  The other two lose power. Node 0 does the same.
set -eu
if [ $# = 2 ]; then
  unshare --map-root-user --net nft add table ip cut || exit 77
  exec unshare --map-root-user --net "$0" "$@" inside
fi
ip link set lo up
cd "$(mktemp -d)"
agent_at() { ss -Htlnp "sport = :$1" | grep -o 'pid=[0-9]*' | cut -d= -f2; }
trap 'kill -9 $(jobs -pr) $(for port in 700{0,1,2}; do agent_at $port; done) 2>/dev/null || true; cat output-*; rm -r "$PWD"' EXIT
export FERRY_LEASE=1s FERRY_EXPEL=2s FERRY_RANKS_PER_NODE=1 FERRY_PORT=7000
if [ "$2" = cut ]; then export FERRY_TIMEOUT=1min; fi

for rank in 0 1 2; do
  "$1" . $rank 3 &>output-$rank &
  pids[rank]=$!
done
await() { timeout 60 sh -c "until grep -qs -e '$2' output-$1; do sleep 0.05; done"; }
await_no_agent() { timeout 90 sh -c "while ss -Htln 'sport >= :7000 and sport <= :7002' | grep -q .; do sleep 0.2; done"; }
for rank in 0 1 2; do await $rank ready; done
sleep 2 # The agents have answered each other.

nft add table ip cut
nft add chain ip cut input '{ type filter hook input priority 0; }'
case $2 in
  cut)
    nft add rule ip cut input drop
    sleep 25
    nft delete table ip cut
    touch read-{0,1,2}
    for pid in "${pids[@]}"; do wait "$pid"; done
    ;;
  host)
    nft add rule ip cut input drop
    kill -9 "${pids[0]}" $(agent_at 7000)
    for rank in 1 2; do await $rank "if it has gone for good, end the job"; done
    kill -9 "${pids[1]}" "${pids[2]}"
    ;;
  holders)
    nft 'add rule ip cut input th dport 7001-7002 drop; add rule ip cut input tcp flags & (fin | rst) != 0 drop'
    kill -9 "${pids[1]}" "${pids[2]}" $(agent_at 7001) $(agent_at 7002)
    await 0 "2 --gone"
    kill -9 "${pids[0]}"
    ;;
esac
await_no_agent
