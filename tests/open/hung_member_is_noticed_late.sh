#!/bin/bash
# One of three members of the job's etcd hangs while its node works. For a minute the log stays there, so the crash
# of another machine then stops the job. With CONTROL=1 no member hangs.
# A failover moves the log sooner. `ferry status` says that another crash would stop the job.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
export FERRY_EXPEL=8s
machines 3
compile steps
for m in 0 1 2; do boot $m 3 --machine $m; done
says "a job begins" && says "run etcd" || broken "the job has not begun in etcd"
repaired 0
((CONTROL)) || kill -STOP "$(pgrep -x etcd -P "${launchers[2]}")" || broken "there is no member"
await 10 'grep -q "now relies on" log?' && exit 0
crash 1
await 20 'grep -q "node 1 has" log[02]' || fail "one crash has stopped the job"
