#!/bin/bash
# A job meets in an etcd with passwords, and runs for longer than a token lasts. It loses a machine, and is ended before
# that is expelled. It takes all badges with it, and the next job of that name begins. CONTROL=1: tokens last an hour.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 6
compile steps
ETCD_AUTH_TOKEN_TTL=$((CONTROL ? 3600 : 3)) start_etcd disk
await 60 "etcdctl endpoint health &>/dev/null" && etcdctl user add root:word && etcdctl user grant-role root root &&
  etcdctl auth enable || broken "etcd has no passwords"
echo word >password
place+=(--etcd-user root --etcd-password-file password)
set -m # Or the launchers would ignore SIGINT.
boot_in_turn 3..4 0 1 2
says "a job begins" || broken "the job has not begun"
sleep 8
ip link set port2 nomaster
crash 2
kill -INT "${launchers[0]}"
wait "${launchers[0]}" "${launchers[1]}"
for i in 3 4 5; do boot $i 3..4 --start-timeout 30s; done
await 60 "grep -qs -e 'a job begins' -e start-timeout log[345]"
grep -q "a job begins" log[345] || fail "the next job of that name has not begun"
