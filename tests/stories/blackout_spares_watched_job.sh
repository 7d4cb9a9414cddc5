#!/bin/bash
# Two machines are cut off from each other and from their etcd, while their watched ranks get.
# The pool fails, but the ranks and their memory stay. With CONTROL=1 the ranks are unwatched.
# shellcheck source=tests/support/unheard_get.sh
source "$(dirname "$0")/../support/unheard_get.sh"
# shellcheck source=tests/support/word_job.sh
source "$support/word_job.sh"
in_own_namespaces "$@"
compile unheard_get
machines 2
start_etcd data
disown "$etcd"
for m in 0 1; do
  ip netns exec "m$m" timeout -s KILL 200 \
    ferry run --job job --machine "$m" --machines 2 "${store[@]}" --interface eth0 --survive -- ./unheard_get &>>log </dev/null &
done
await_tasks
for m in 0 1; do ip link set "port$m" nomaster; done
touch paused
await_timeouts
for m in 0 1; do ip link set "port$m" master hub; done
expect_whole_job
