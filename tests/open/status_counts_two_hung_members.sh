#!/bin/bash
# Two of three members of the job's etcd hang at once while their nodes work, so the log takes nothing. `ferry status` must not go on
# saying that the job outlives any one machine. With CONTROL=1 only one hangs.
# Cause: a member's silence is counted in answers of the others, and without a majority none answers.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
export FERRY_LEASE=20s # A failover would be another story.
machines 3
compile steps
for m in 0 1 2; do boot $m 3 --machine $m; done
says "a job begins" && says "run etcd" || broken "the job has not begun in etcd"
repaired 0
first=$(pgrep -x etcd -P "${launchers[1]}") && second=$(pgrep -x etcd -P "${launchers[2]}") || broken "there is no member"
if ((CONTROL)); then kill -STOP "$first"; else kill -STOP "$first" "$second"; fi
await 20 'ip netns exec m0 ferry status | tee log-status | grep "Outlives not" >/dev/null' ||
  fail "a job whose log has no majority is said to outlive any one machine"
