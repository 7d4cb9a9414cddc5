#!/bin/bash
# Machine 0 of twelve, which has the log, is cut off. There the operator gives up both holders of a word, which have no
# dealings with that machine. No fence of theirs succeeds after that, though they hear all other nodes.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 12
FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=8s start_job 12 7 --survive
ip link set port0 nomaster
give_up 7 8 || broken "the word is not lost"
insist 7 put 2
! says 5 7 'the fence gave FERRY_(OK|ERR_UNPROTECTED)' || fail "a node that was given up has confirmed a write"
ip link set port0 master hub
says 90 7 'the fence gave FERRY_ERR_EXPELLED' || fail "the fence has not ended with the expulsion"
