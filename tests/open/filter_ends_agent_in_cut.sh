#!/bin/bash
# As under mpirun, node 1's rank writes its errors to a filter. In a cut, both end, and the job goes on. Ten times
# FERRY_EXPEL later node 1's agent ends with its memory. Breaks "cutting off a node may cost time, but never a right answer".
# Cause: agent/orphan_detector.cpp takes an unread standard error for the end of mpirun.
# Fix: watch the process of mpirun. With the argument `control`, the filter stays.
if [ -z "${INSIDE:-}" ]; then
  unshare --map-root-user --net nft add table ip cut || exit 2
  INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
fi
source=$(realpath "$(dirname "$0")/../lifetimes/unlaunched_rank.c")
agent_at() { ss -Htlnp "sport = :$1" | grep -o 'pid=[0-9]*' | cut -d= -f2; }
dir=$(mktemp -d); cd "$dir" || exit 2
trap 'kill -9 $(jobs -pr) $(agent_at 7000) $(agent_at 7001) 2>/dev/null; rm -rf "$dir"' EXIT
ip link set lo up && cc "$source" $(pkg-config --cflags --libs ferry) -o rank && mkfifo pipe || exit 2
export FERRY_LEASE=500ms FERRY_EXPEL=1s FERRY_RANKS_PER_NODE=1 FERRY_PORT=7000
cat pipe >log-1 & filter=$!
OMPI_COMM_WORLD_SIZE=2 ./rank . 0 2 &>log-0 &
OMPI_COMM_WORLD_SIZE=2 ./rank . 1 2 &>pipe & second=$!
timeout 10 sh -c 'until grep -qs ready log-0 && grep -qs ready log-1; do sleep 0.05; done' || exit 2
sleep 2
nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; policy drop; }' || exit 2
kill -9 $second
[ $# = 1 ] || kill -9 $filter
sleep 16
[ -n "$(agent_at 7001)" ] && echo "RIGHT: the agent still has its memory" && exit 0
echo "DEFECT: the agent has ended, though the job goes on"
exit 1
