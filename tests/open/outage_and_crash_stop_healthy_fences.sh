#!/bin/bash
# The etcd of --etcd is down, and a machine loses power that has no copy of a word. After FERRY_EXPEL, fences for that word
# time out until etcd is back, though both of its holders are healthy. (CONTROL=1: the machine stays.)
# Cause: the holders would see the same if they were cut off, and given up from that machine with `ferry drain --gone`.
# Their fences would then confirm lost writes. Only an order that cannot be given to running machines would allow both.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
start_etcd disk
FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=6s start_job 3 0 --survive
kill_etcd
((CONTROL)) || power_off 2
sleep 8
order 0 put 2
says 10 0 'the fence gave FERRY_OK' && exit 0
start_etcd disk
says 60 0 'the fence gave' || broken "the job has not gone on"
fail "healthy memory has waited for the log"
