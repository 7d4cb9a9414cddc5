#!/bin/bash
# Without a launcher or mpirun, node 0's rank dies and the job goes on. Later the others lose power, which ends the job.
# Node 0's agent stays until it is killed, and says so.
# Cause: it sees just what it would in a long cut, after which the job would need the log that it keeps.
# So does one with last copies. It does not happen under `ferry run`, nor under an Open MPI that reads the ranks'
# errors.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cp "$support/../lifetimes/unlaunched_rank.c" . && compile unlaunched_rank
export FERRY_LEASE=500ms FERRY_EXPEL=1s FERRY_GIVE_UP=8s FERRY_RANKS_PER_NODE=1 FERRY_PORT=7000
export FERRY_MIRROR_WIDTH=1
for rank in 0 1 2; do
  ./unlaunched_rank . $rank 3 &>log$rank &
  ranks[rank]=$!
done
await 60 'grep -qs ready log0 && grep -qs ready log1 && grep -qs ready log2' || broken "the job did not start"
kill -KILL "${ranks[0]}"
sleep 3
nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; policy drop; }' || exit 77
await 30 "! ss -Htln 'sport = :7000' | grep -q ." || fail "the agent outlives its job"
