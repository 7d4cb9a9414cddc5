#!/bin/bash
# Machine 1's rank dies, and the machine is then cut off for longer than FERRY_GIVE_UP but less than FERRY_EXPEL.
# Nothing is lost: rank 0 still reads its unmirrored memory. (CONTROL=1: there is no cut.)
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
start_etcd disk
UNMIRRORED=1 FERRY_LEASE=500ms FERRY_GIVE_UP=2s FERRY_TIMEOUT=60s FERRY_EXPEL=10min start_job 2 1 --survive
on_machine 1 pkill -KILL -x word
says 60 1 'rank 1 .*killed' || broken "rank 1 has not died"
((CONTROL)) || ip link set port1 nomaster
says 20 1 'exits with'
ip link set port1 master hub
order 0 get
says 90 0 'the get gave' && grep -q 'the get gave FERRY_OK and 1' log0 || fail "a short cut has lost memory"
