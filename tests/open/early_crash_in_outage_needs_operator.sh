#!/bin/bash
# The etcd of --etcd is down for more than half of FERRY_EXPEL, and one of two machines loses power early on. etcd comes
# back whole, but the survivor waits until it is told `ferry drain --gone`. (CONTROL=1: etcd stays up.)
# Cause: it would see the same if the other machine had expelled it and gone on, and etcd had then been restored.
# So it is whenever half of the machines die while the rest are paused or lack the store for half of FERRY_EXPEL. If
# most die, a lease is enough. An election counts as such a time if --etcd names too few of the members, or their
# /metrics are hidden.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
start_etcd disk
FERRY_EXPEL=6s start_job 2 0 --survive
((CONTROL)) || kill_etcd
power_off 0
sleep 4
((CONTROL)) || start_etcd disk
order 1 get
says 20 1 'the get gave FERRY_OK and 1' && exit 0
on_machine 1 ferry drain job 0 --gone
says 60 1 'the get gave FERRY_OK and 1' || broken "the job has not gone on"
fail "the survivor has needed its operator"
