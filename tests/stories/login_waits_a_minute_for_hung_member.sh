#!/bin/bash
# --etcd is one address before three members, with a password, and a follower hangs. A login that reaches it must not wait
# for long, though other connections to that address are answered. With CONTROL=1 no member hangs.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
type etcd etcdctl &>/dev/null || exit 77
in_own_namespaces "$@"
machines 3
(umask 077 && head -c 32 /dev/urandom >secret && echo word >password) && ip address add 192.0.2.254/24 dev hub
at=http://192.0.2.254
for i in 0 1 2; do
  etcd --name e$i --data-dir disk$i --listen-client-urls $at:237$i --advertise-client-urls $at:237$i --listen-peer-urls $at:238$i \
    --initial-advertise-peer-urls $at:238$i --initial-cluster e0=$at:2380,e1=$at:2381,e2=$at:2382 &>/dev/null &
  member[i]=$!
done
export ETCDCTL_ENDPOINTS=$at:2370
await 60 "etcdctl get key &>/dev/null" || broken "there is no etcd"
{ etcdctl user add root:word && etcdctl user grant-role root root && etcdctl auth enable; } &>/dev/null || broken "no user"
for hung in 0 1 2; do curl -s $at:237$hung/metrics | grep -q '^etcd_server_is_leader 0' && break; done
# As a service of Kubernetes does, the address gives each connection to the next member.
nft -f - <<<'table ip service { chain c { type nat hook prerouting priority -100;
  tcp dport 2379 dnat to 192.0.2.254 : numgen inc mod 3 map { 0 : 2370, 1 : 2371, 2 : 2372 }; }; }' || broken "no balancer"
((CONTROL)) || kill -STOP "${member[hung]}"
cp "$support/../lifetimes/word.c" . && compile word && touch go
SECONDS=0
for m in 0 1 2; do
  { ip netns exec m$m unshare --pid --fork --mount-proc ferry run --job job --machine $m --machines 3 --interface eth0 --survive \
      --etcd $at:2379 --secret-file secret --etcd-user root --etcd-password-file password -- ./word 0
    echo "the launcher exits with $?"; } &>log$m </dev/null &
done
await 45 '[ $(cat log? | grep -c ^ready) = 3 ] || grep -q "exits with" log?'
(($(cat log? | grep -c ^ready) == 3)) || fail "two members of etcd are healthy, and after $SECONDS s the job has not started"
echo "the job started after $SECONDS s"
