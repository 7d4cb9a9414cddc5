#!/bin/bash
# Two machines of three have crashed and rejoined, in a job that admits no newcomers. A crash of machine 0 would end the
# job, with all its memory, and `ferry status` says so. (CONTROL=1: only one machine has been replaced.)
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 3
start_etcd disk
sed 's/ferry_admit(.*0)/ferry_barrier()/' "${support:?}/steps.c" >steps.c
compile steps
for m in 0 1 2; do boot $m 3 --machine $m; done
says "a job begins" || broken "the job did not start"
for ((m = 2; m > CONTROL; --m)); do
  repaired 0
  crash $m
  says "without rank $m" 0 || broken "machine $m was not missed"
  boot $m 3 --machine $m --rejoin
  await 90 'ferry status | tee log-status | grep -q "3 at home and mirrored"' || broken "machine $m has not rejoined"
done
((CONTROL)) && repaired 0 && exit 0
! grep -q 'Outlives any' log-status || fail "the job is said to outlive its last rank"
await 30 'ferry status | tee log-status | grep -q "not machine 0, which would take the last ranks"' ||
  fail "the machine of the last rank is not named"
