#!/bin/bash
# One of three members of the job's etcd hangs while its node works. `ferry status` says that the log needs the other two, for as long
# as that lasts. With CONTROL=1 no member hangs.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
export FERRY_LEASE=20s # A failover would move the log.
machines 3
compile steps
for m in 0 1 2; do boot $m 3 --machine $m; done
says "a job begins" && says "run etcd" || broken "the job has not begun in etcd"
repaired 0
if ((!CONTROL)); then
  member=$(pgrep -x etcd -P "${launchers[2]}") && kill -STOP "$member" || broken "there is no member"
  await 90 "ip netns exec m0 ferry status | tee log-status | grep 'not machines 0-1, which would take the job.s log' >/dev/null" ||
    fail "the job was said to outlive a machine that its log needed"
  kill -CONT "$member"
  repaired 0
fi
finish 0 1 2
