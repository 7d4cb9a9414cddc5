#!/bin/bash
# No job starts on an etcd with passwords that refuses strangers by hanging up, as the makers' build of 3.4.23 does. Debian's
# answers, so a proxy hangs up for it here. With CONTROL=1 it passes every answer on.
# Cause: EtcdPlace::require_protection takes three hang-ups for a refusal only with --etcd-cert, and not with --etcd-user.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
find_python
machines 2
start_etcd disk
unset FERRY_OPEN_ETCD
await 60 'etcdctl endpoint health &>/dev/null' || broken "etcd does not start"
for order in 'user add root:word' 'role add root' 'user grant-role root root' 'auth enable'; do
  read -ra words <<<"$order"
  etcdctl --command-timeout 30s "${words[@]}" &>>log-etcd || broken "etcd has no passwords"
done
cat >proxy.py <<'END'
import os
import etcd_proxy

def without_refusals(reply):
    if reply.startswith((b"HTTP/1.1 400", b"HTTP/1.1 401")) and os.environ["CONTROL"] == "0":
        raise EOFError
    return reply

def carry(source, target, passed, carry=etcd_proxy.carry):
    try:
        carry(source, target, passed)
    except EOFError:
        target.shutdown(2)

etcd_proxy.carry = carry
etcd_proxy.serve(lambda address: (bytes, without_refusals))
END
PYTHONPATH=${support:?} "${python:?}" proxy.py &>log-proxy &
await 60 'ss -Hltn | grep -q :2000' || broken "the proxy does not start"
(umask 077 && echo word >password)
for m in 0 1; do
  ip netns exec "m$m" ferry run --job job --machines 2 --machine $m --interface eth0 --etcd http://192.0.2.254:2000 --etcd-user root \
    --etcd-password-file password --secret-file secret --start-timeout 20s -- halcyon --mib-per-rank 0.25 --tasks 16 &>log$m </dev/null &
  launchers[m]=$!
done
wait "${launchers[@]}"
! grep -q verified=yes log? || exit 0
grep -q 'takes writes' log? || broken "the job has failed for another reason"
fail "no job starts on an etcd that is protected"
