#!/bin/bash
# Machine 2 of three has been lost, the etcd of --etcd is backed up, and the job appends more events. While both other
# machines are paused, the backup is restored, and machine 2 starts with --rejoin and appends. When they wake, they take
# its events out and put their own back, and the job finishes. (CONTROL=1: etcd keeps its disk.)
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
batches="etcdctl get --prefix /ferry/ --keys-only | grep -c /log/"
machines 3
start_etcd disk
export FERRY_EXPEL=6s
start_job 3 0 --survive
signal_machine KILL 2
says 60 0 'node 2 has been expelled' || broken "node 2 was not expelled"
kill -STOP "$etcd" && cp -a --sparse=always disk backup && kill -CONT "$etcd" || broken "there is no backup"
appends || broken "the log takes no event"
for m in 0 1; do signal_machine STOP $m; done
kill_etcd
if ((CONTROL)); then start_etcd disk; else start_etcd backup; fi
before=$(eval "$batches")
ip netns exec m2 unshare --pid --fork --mount-proc ferry run --job job --machine 2 --machines 3 --interface eth0 \
  "${store[@]}" --survive --rejoin -- ./word 0 &>log2 </dev/null &
await 30 "((\$($batches) > $before))" || broken "the newcomer has appended nothing"
for m in 0 1; do signal_machine CONT $m; done
order 0 get
says 60 0 'the get gave FERRY_OK and 1' && ends_well 0 1 || fail "the newcomer has ended the job"
