#!/bin/bash
# Machine 1 of two, which reads the log from the keeper, is paused and expelled, and rank 0 changes a word. Then the
# keeper loses power, the folder is restored from a backup, and machine 1 wakes. It must wait and say for whom. Only on the
# operator's word does it go on with its old copy.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
FERRY_EXPEL=5s start_job 2 0 --survive
signal_machine STOP 1
ip link set port1 nomaster # So that no news waits in its sockets.
run=$(echo folder/.ferry-*/job-job.*)
cp -a "$run" backup || broken "there is no backup"
order 0 put 2
says 60 0 'has put 2' && says 30 0 'node 1 has been expelled' || broken "rank 0 did not go on"
power_off 0
rm -r "$run" && mv backup "$run"
ip link set port1 master hub
signal_machine CONT 1
order 1 get
says 60 1 'waits for what others know \(machines 0\)|the get gave' || fail "machine 1 does not say why it waits"
says 10 1 'the get gave' && fail "machine 1 has gone on alone"
on_machine 1 ferry drain job 0 --gone
says 60 1 'the get gave FERRY_OK and 1' || fail "machine 1 has not taken the operator's word"
