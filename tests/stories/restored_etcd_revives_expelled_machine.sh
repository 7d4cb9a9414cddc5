#!/bin/bash
# Machine 1 of two is paused and expelled, and rank 0 changes a word. Then the etcd of --etcd is restored from a backup,
# machine 0 loses power, and machine 1 wakes. It must wait and say for whom, and not read its old copy. When etcd comes
# back with its own disk, it finds that it has been expelled.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
start_etcd disk
FERRY_EXPEL=5s start_job 2 0 --survive
signal_machine STOP 1
ip link set port1 nomaster # So that no news waits in its sockets.
kill -STOP "$etcd" && cp -a --sparse=always disk backup && kill -CONT "$etcd" || broken "there is no backup"
order 0 put 2
says 60 0 'has put 2' && says 30 0 'node 1 has been expelled' || broken "rank 0 did not go on"
power_off 0
kill_etcd
start_etcd backup
ip link set port1 master hub
signal_machine CONT 1
order 1 get
says 60 1 'waits for what others know \(machines 0\)|the get gave' || fail "machine 1 does not say why it waits"
says 10 1 'the get gave' && fail "machine 1 has gone on alone"
kill_etcd
start_etcd disk
says 60 1 'the get gave FERRY_ERR_EXPELLED' || fail "machine 1 has not learnt of its expulsion"
