#!/bin/bash
# Machine 0 is to keep the log in a slow folder, and is killed between its decision and the first event. The others
# begin the job, and a replacement joins. CONTROL=1: it is killed once the job has begun.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type bindfs strace &>/dev/null || exit 77
mount -o remount,size=100m /dev/shm # Too small for etcd.
export FERRY_EXPEL=8s
machines 5
compile steps
mkdir disk
strace -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=200000 \
  bindfs -f --multithreaded disk folder &
await 30 "mountpoint -q folder" || broken "there is no slow folder"
boot_in_turn 4..5 0 1 2 3
until grep -qs keepers disk/.ferry-*/job-*/.call; do ((SECONDS < 90)) || broken "there is no decision"; done
((!CONTROL)) || says "a job begins" || broken "the job has not begun"
crash 0
boot 4 4..5 --start-timeout 60s
await 90 "grep -qs 'joined the job' log4 || [[ ! -e /proc/${launchers[4]}/cwd ]]"
grep -q "joined the job" log4 || fail "the job has not started without machine 0"
