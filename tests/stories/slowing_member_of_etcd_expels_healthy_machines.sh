#!/bin/bash
# One member of three of --etcd slows down by degrees, until its answers take 6 s. The launchers that use it must leave it, or a
# crash is not failed over, and their machines are expelled. With CONTROL=1 it becomes so slow at once.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
type etcd etcdctl &>/dev/null || exit 77
in_own_namespaces "$@"
machines 5
(umask 077 && head -c 32 /dev/urandom >secret) && ip address add 192.0.2.254/24 dev hub
at=http://192.0.2.254
for i in 0 1 2; do
  etcd --name e$i --data-dir disk$i --listen-client-urls $at:237$i --advertise-client-urls $at:237$i --listen-peer-urls $at:238$i \
    --initial-advertise-peer-urls $at:238$i --initial-cluster e0=$at:2380,e1=$at:2381,e2=$at:2382 &>/dev/null &
done
slow_proxy 2470 2370
await 60 "ETCDCTL_ENDPOINTS=$at:2470 etcdctl get key &>/dev/null" || broken "there is no etcd"
store=(--etcd "$at:2470,$at:2371,$at:2372" --secret-file secret)
FERRY_MIRROR_WIDTH=1 start_job 5 4 --survive
for seconds in 1 2 4 6; do
  delay $((CONTROL ? 6 : seconds))
  sleep 5
done
signal_machine KILL 4
order 1 get
says 60 1 'the get gave FERRY_OK and 1' || fail "two members of etcd are healthy, and there is no failover"
