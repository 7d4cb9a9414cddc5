#!/bin/bash
# Without a launcher or mpirun, node 1's rank dies and the job goes on. Later node 0 loses power, which ends the job.
# Node 1's agent then stays until it is killed, and says so. Breaks "By whatever means a job ends, its agents end".
# Cause: that agent sees exactly what it would in a long cut, after which the job would need its copies.
# Fix: none that loses no data. With the argument `control`, node 0 is killed, and its kernel says so.
if [ -z "${INSIDE:-}" ]; then
  unshare --map-root-user --net nft add table ip cut || exit 2
  INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
fi
source=$(realpath "$(dirname "$0")/../lifetimes/unlaunched_rank.c")
agent_at() { ss -Htlnp "sport = :$1" | grep -o 'pid=[0-9]*' | cut -d= -f2; }
dir=$(mktemp -d); cd "$dir" || exit 2
trap 'kill -9 $(jobs -pr) $(agent_at 7000) $(agent_at 7001) 2>/dev/null; rm -rf "$dir"' EXIT
ip link set lo up && cc "$source" $(pkg-config --cflags --libs ferry) -o rank || exit 2
export FERRY_LEASE=500ms FERRY_EXPEL=1s FERRY_RANKS_PER_NODE=1 FERRY_PORT=7000
./rank . 0 2 &>log-0 & first=$!
./rank . 1 2 &>log-1 & second=$!
timeout 10 sh -c 'until grep -qs ready log-0 && grep -qs ready log-1; do sleep 0.05; done' || exit 2
kill -9 $second
sleep 3
[ $# = 1 ] || nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; policy drop; }' || exit 2
kill -9 $(jobs -pr) $(agent_at 7000)
sleep 16
[ -z "$(agent_at 7001)" ] && echo "RIGHT: the agent has ended" && exit 0
grep 'this agent stays' log-1 || exit 2
echo "DEFECT: the agent is still there 16 times FERRY_EXPEL after its job"
exit 1
