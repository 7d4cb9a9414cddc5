#!/bin/bash
# Three machines of five are paused for half of FERRY_EXPEL, a word gets a new mirror, and rank 0 changes it. Then the other
# two fall silent, the etcd of --etcd is restored from a backup, and the three wake. Though they are most of the job, they
# wait for the two, and read the new value.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 5
start_etcd disk
FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=30s start_job 5 0 --survive
kill -STOP "$etcd" && cp -a --sparse=always disk backup && kill -CONT "$etcd" || broken "there is no backup"
for m in 1 2 3; do ip link set port$m nomaster && signal_machine STOP $m; done # So that no news waits in their sockets.
sleep 16 &
absence=$!
order 0 put 2
says 60 0 'has put 2, and the fence gave FERRY_(OK|ERR_UNPROTECTED)' || broken "rank 0 did not go on"
for m in 0 4; do ip link set port$m nomaster && signal_machine STOP $m; done
kill_etcd
start_etcd backup
wait "$absence"
for m in 1 2 3; do ip link set port$m master hub && signal_machine CONT $m; done
order 1 get
says 60 1 'the get gave|waits for what others know' || broken "machine 1 says nothing"
! grep -q 'the get gave FERRY_OK and 1' log1 || fail "a rank has read a value that had been overwritten"
for m in 0 4; do ip link set port$m master hub && signal_machine CONT $m; done
says 60 1 'the get gave FERRY_OK and 2' || fail "the job has not gone on"
