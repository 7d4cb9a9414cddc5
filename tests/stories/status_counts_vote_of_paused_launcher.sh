#!/bin/bash
# Three machines run the job's etcd. Machine 0's launcher is paused, so its member answers nobody. `ferry status` there
# says that the log needs both others, until that launcher is continued.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
machines 3
compile steps
for m in 0 1 2; do boot $m 3 --machine $m; done
says "a job begins" && says "run etcd" || broken "the job has not begun in etcd"
repaired 0
((CONTROL)) && exit 0
kill -STOP "${launchers[0]}"
await 10 'ferry status | tee log-status | grep -q "not machines 1.*2, which would take the job.s log"' ||
  fail "the vote of a paused launcher is counted"
kill -CONT "${launchers[0]}"
repaired 0
