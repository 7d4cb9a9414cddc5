#!/bin/bash
# Both holders of a word are cut off from the rest of the job, but not from each other. The operator takes them for dead,
# and gives them up as soon as the job allows. No fence of theirs succeeds after that. For the rank that stays the word is
# lost, also once the cut has healed, and the holders are then told that they have been expelled.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=8s start_job 3 1 --survive
ip link set port0 nomaster
give_up 1 2 || fail "the word is not lost"
order 1 put 2
says 5 1 'the fence gave' && fail "a fence has returned on a node that was given up"
ip link set port0 master hub
says 60 1 'the fence gave FERRY_ERR_EXPELLED' || fail "the holder has not learnt of its expulsion"
order 0 get
await 30 'grep -c "the get gave FERRY_ERR_LOST" log0 | grep -qx 2' || fail "the word has not stayed lost"
