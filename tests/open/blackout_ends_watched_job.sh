#!/bin/bash
# As stories.blackout_spares_watched_job, but with FERRY_TIMEOUT. Every rank ends, and the memory with them.
# With CONTROL=1 the ranks are unwatched.
# Cause: a rank that has been given a timeout, and whose agent can tell nobody of a failed call, ends in time.
# shellcheck source=tests/support/unheard_get.sh
source "$(dirname "$0")/../support/unheard_get.sh"
# shellcheck source=tests/support/word_job.sh
source "$support/word_job.sh"
in_own_namespaces "$@"
export FERRY_TIMEOUT=2s FERRY_GIVE_UP=5min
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
