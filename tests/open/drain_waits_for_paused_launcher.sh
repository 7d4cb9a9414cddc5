#!/bin/bash
# The launcher of machine 0 is paused, as by Ctrl-Z. Its node works on, and so do the job and its log. `ferry drain` of
# node 3, whose shard must move to node 0, fails after 30 s. (CONTROL=1: the launcher of machine 1 is paused instead.)
# Cause: an agent reads the log only through its own launcher, so node 0 does not learn that it is to serve the shard.
# Remedy: let an agent read the log through another launcher, or pass over a node that lags behind the log.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 4
start_etcd disk
compile steps
for m in 0 1 2 3; do boot $m 4 --machine $m; done
says "a job begins" || broken "the job did not start"
kill -STOP "${launchers[CONTROL]}"
await 30 "grep -q stopped /proc/${launchers[CONTROL]}/status" || broken "the launcher has not stopped"
ferry drain job 3 &>log-drain || fail "the node was not drained"
