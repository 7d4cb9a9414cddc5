#!/bin/bash
# All machines of a job lose power, and come back with their addresses, machine 0 last. Their folder is slow to remove
# the old run. They begin the job again together. CONTROL=1: the old badges are removed first.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type bindfs strace &>/dev/null || exit 77
machines 3
compile steps
mkdir disk
strace -f --seccomp-bpf -o /dev/null -e trace=unlink,unlinkat -e inject=unlink,unlinkat:delay_enter=150000 \
  bindfs -f --multithreaded disk folder &
await 30 "mountpoint -q folder" || broken "there is no slow folder"
boot_in_turn 3..4 0 1 2
says "a job begins" || broken "the job has not begun"
for i in 0 1 2; do ip link set "port$i" nomaster; done
kill -STOP "${launchers[@]}"
for i in 0 1 2; do crash $i; done
sleep 2
rm log?
((!CONTROL)) || rm folder/.ferry-*/badge-*
for i in 2 1 0; do
  ip link set "port$i" master hub
  boot $i 3..4 --start-timeout 40s
  sleep 3
done
await 60 "grep -qs -e 'a job begins' -e start-timeout log?"
grep -q "a job begins" log? || fail "the job has not begun again"
! grep -q "looking for earlier agents" log? || fail "a machine has dropped out as the job began"
finish 0 1 2
