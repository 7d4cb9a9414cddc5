#!/bin/bash
# Seven machines of eight are paused, and cut off from the one that has the log. There the operator gives up both holders
# of a word. When the seven wake, they have not missed anybody for long. Still no fence of a holder succeeds.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 8
FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=8s start_job 8 5 --survive
ip link set port0 nomaster
for m in {1..7}; do signal_machine STOP "$m"; done
give_up 5 6 || broken "the word is not lost"
order 5 put 2
for m in {1..7}; do signal_machine CONT "$m"; done
await_order_taken 5
! says 8 5 'the fence gave FERRY_(OK|ERR_UNPROTECTED)' || fail "a node that was given up has confirmed a write"
ip link set port0 master hub
says 90 5 'the fence gave FERRY_ERR_EXPELLED' || fail "the fence has not ended with the expulsion"
