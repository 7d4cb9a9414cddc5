#!/bin/bash
# Two machines of three are paused while machine 0 appends. That is paused in turn, the etcd of --etcd is restored from a
# backup, and the two append. Both sides have acted on histories that differ, so when they meet, the job ends, though
# nothing has crashed. With CONTROL=1 etcd comes back with its own disk.
# It takes a failover or an expulsion that lands in the place of lost events, or a machine with memory that acts on what
# has. The job ends with a message.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
pause() { for m; do ip link set "port$m" nomaster && signal_machine STOP "$m"; done; }
wake() { for m; do ip link set "port$m" master hub && signal_machine CONT "$m"; done; }
drain_from() {
  for _ in {1..20}; do ! on_machine "$1" ferry drain job "$2" --force --no-wait || return 0; sleep 1; done
  broken "machine $1 has appended nothing"
}
machines 3
echo 1 >/proc/sys/net/ipv4/tcp_orphan_retries
start_etcd disk
FERRY_EXPEL=10min start_job 3 0 --survive
kill -STOP "$etcd" && cp -a --sparse=always disk backup && kill -CONT "$etcd" || broken "there is no backup"
pause 1 2
drain_from 0 1
pause 0
kill_etcd
# The kernel must not bring the sleepers what etcd had sent them.
await 120 "! ss -Htn 'sport = :2379 and not dst 192.0.2.254' | grep -q ." && ip neighbour flush dev hub ||
  broken "etcd's connections live on"
if ((CONTROL)); then start_etcd disk; else start_etcd backup; fi
wake 1 2
drain_from 1 0
wake 0
! says 20 '[12]' 'exits with' || fail "the restore has ended the job"
