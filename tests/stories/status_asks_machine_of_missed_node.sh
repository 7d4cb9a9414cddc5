#!/bin/bash
# The agent on machine 1 of two is stopped, as by a debugger, while its launcher answers. On machine 0, `ferry status`
# must call the agent stopped, and `ferry drain --gone` must be refused.
# With CONTROL=1 the commands are given on machine 1.
source "$(dirname "$0")/../support/scene.sh"
source "$support/hosts.sh"
in_own_namespaces "$@"
FERRY_EXPEL=5min steps_on_hosts host0 host1
await 30 '[[ -e pids1 ]]' || broken "the agent is not listed"
on 1 sh -c "kill -STOP $(grep -o '"agent":[0-9]*' pids1 | cut -d: -f2)" || broken "there is no agent"
sleep 3 # Node 0 misses it after a lease.
on "$CONTROL" ferry status job >log_status 2>&1 || broken "there is no status"
grep -q 'is stopped,' log_status || fail "the agent is not called stopped"
on "$CONTROL" ferry drain job 1 --gone >log_drain 2>&1
grep -q 'has not gone' log_drain || fail "a node whose agent is there was given up"
