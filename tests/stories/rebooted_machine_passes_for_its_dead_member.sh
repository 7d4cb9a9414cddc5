#!/bin/bash
# A job with --port loses four of its five members of etcd, one at a time. One machine boots again with its address, and
# gets another number. Its new launcher does not pass for the dead member, so the log moves to the folder in time.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
export FERRY_PORT=7000 FERRY_EXPEL=15s
machines 5
compile steps
lose() {
  crash "$1"
  says "node $1 has" "[04]" || fail "the job has not outlived machine $1"
}
boot_in_turn 5..6 0 1 2 3 4
says "a job begins" && says "run etcd" || broken "the job has not begun in etcd"
for machine in 3 4; do
  lose $machine
  repaired 0
done
boot 4 5..6
says "rank 3 has joined the job" 4 || broken "the new machine has not joined as number 3"
repaired 0
lose 2
says "now relies on" || fail "the log stays in an etcd of two members"
repaired 0
lose 1
finish 0 4
