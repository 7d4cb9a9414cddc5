#!/bin/bash
# etcd 3.4 turns its JSON gateway off when it is started with --config-file. The job says so.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 0
ETCD_ENABLE_GRPC_GATEWAY=false start_etcd disk
await 60 'etcdctl endpoint health &>/dev/null' || broken "etcd did not start"
! ferry run --job job --machine 0 --machines 1 --start-timeout 5s "${place[@]}" -- true &>log </dev/null || broken "the job ran"
grep -q enable-grpc-gateway log || fail "the message does not name the gateway"
