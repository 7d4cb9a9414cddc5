#!/bin/bash
# Three machines of five are paused, a word gets a new mirror, and rank 0 changes it. Then the other two lose power, the etcd
# of --etcd is restored from a backup, and the three wake. They go on, and read the old value. (CONTROL=1: etcd keeps its disk.)
# Cause: all that they can reach is as it would be had the two crashed when the backup was made, which a job must outlive.
# They could only wait for the operator whenever a machine is silent after an absence.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 5
start_etcd disk
FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=5s start_job 5 0 --survive
kill -STOP "$etcd" && cp -a --sparse=always disk backup && kill -CONT "$etcd" || broken "there is no backup"
for m in 1 2 3; do ip link set port$m nomaster && signal_machine STOP $m; done # So that no news waits in their sockets.
order 0 put 2
says 60 0 'has put 2, and the fence gave FERRY_(OK|ERR_UNPROTECTED)' || broken "rank 0 did not go on"
for m in 0 4; do power_off $m; done
kill_etcd
if ((CONTROL)); then start_etcd disk; else start_etcd backup; fi
for m in 1 2 3; do ip link set port$m master hub && signal_machine CONT $m; done
order 1 get
! says 40 1 'the get gave FERRY_OK and 1' || fail "a rank has read a value that had been overwritten"
