#!/bin/bash
# Two machines of four are paused, one after the other, for less than half of FERRY_EXPEL. Rank 0 changes a word of the
# second. Then the other two lose power, the etcd of --etcd is restored from a backup, and the sleepers wake. The silent may
# have had both copies of a write, so the sleepers wait for them, and never read the old value.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
pause() { ip link set "port$1" nomaster && signal_machine STOP "$1"; } # The cut keeps news out of its sockets.
put() { order 0 put "$1" && says 90 0 "has put $1, and the fence gave FERRY_OK" || broken "rank 0 did not go on"; }
machines 4
echo 1 >/proc/sys/net/ipv4/tcp_orphan_retries
start_etcd disk
FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=18s start_job 4 1 --survive
pause 2
put 2
sleep 1
kill -STOP "$etcd" && cp -a --sparse=always disk backup && kill -CONT "$etcd" || broken "there is no backup"
pause 1
put 3
for m in 0 3; do power_off $m; done
kill_etcd
ss -K "sport = :2379" &>/dev/null # The kernel must not bring the sleepers what etcd had sent them.
start_etcd backup
for m in 1 2; do ip link set port$m master hub && signal_machine CONT $m; done
order 1 get
says 45 1 'the get gave' # They doubt their hearing for a FERRY_EXPEL or two.
! grep -q 'the get gave FERRY_OK and 2' log1 || fail "a rank has read a value that had been overwritten"
says 1 1 'waits for what others know' || fail "the sleeper does not say why it waits"
