#!/bin/bash
# As stories.pause_spares_watched_job, but with FERRY_TIMEOUT and a long FERRY_GIVE_UP. Every rank ends, and the memory with them.
# With CONTROL=1 the ranks are unwatched.
# Cause: a rank that has been given a timeout, and can tell nobody of a failed call, ends in time.
# shellcheck source=tests/support/unheard_get.sh
source "$(dirname "$0")/../support/unheard_get.sh"
in_own_namespaces "$@"
export FERRY_TIMEOUT=2s FERRY_GIVE_UP=5min
begin_with_stopped_agents
await_timeouts
kill -CONT "${agents[@]}"
expect_whole_job
