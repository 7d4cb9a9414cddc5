#!/bin/bash
# Without a launcher or mpirun, node 1's rank dies and the job goes on. Later node 0 loses power, which ends the job.
# Node 1's agent has nothing that node 0 lacks, so it ends after FERRY_GIVE_UP, and says why.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
type nft >/dev/null || exit 77
cp "$support/../lifetimes/unlaunched_rank.c" . && compile unlaunched_rank
export FERRY_LEASE=500ms FERRY_EXPEL=1s FERRY_GIVE_UP=8s FERRY_RANKS_PER_NODE=1 FERRY_PORT=7000
./unlaunched_rank . 0 2 &>log0 &
./unlaunched_rank . 1 2 &>log1 &
await 60 'grep -qs ready log0 && grep -qs ready log1' || broken "the job did not start"
kill -KILL $!
! await 10 "! ss -Htln 'sport = :7001' | grep -q ." || fail "an agent has left a job that runs"
nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; policy drop; }' || exit 77
await 16 "! ss -Htln 'sport = :7001' | grep -q ." || fail "the agent outlives its job"
grep -q 'waited for node 0' log1 || fail "the agent has not said why it ended"
