#!/bin/bash
# Without a launcher, node 1's rank dies, and the network is then cut for longer than FERRY_GIVE_UP but less than
# FERRY_EXPEL. Nothing is lost: rank 0 still reads that node's unmirrored memory. (CONTROL=1: there is no cut.)
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
type nft >/dev/null || exit 77
cp "$support/../lifetimes/unlaunched_rank.c" . && compile unlaunched_rank
export FERRY_EXPEL=10min FERRY_GIVE_UP=${1:-2s} FERRY_TIMEOUT=60s FERRY_RANKS_PER_NODE=1 FERRY_PORT=7000
timeout 120 ./unlaunched_rank . 0 2 &>log0 &
reader=$!
./unlaunched_rank . 1 2 &>log1 &
await 60 'grep -qs ready log0 && grep -qs ready log1' || broken "the job did not start"
kill -KILL $!
has_left="! ss -Htln 'sport = :7001' | grep -q ."
! await 3 "$has_left" || fail "an agent has left a job that runs"
((CONTROL)) || nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; policy drop; }' || exit 77
! await 6 "$has_left" || fail "an agent has thrown its memory away in a short cut"
nft flush ruleset
touch read-0
wait "$reader" || fail "rank 0 could not read the memory"
