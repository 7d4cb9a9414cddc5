#!/bin/bash
# As pause_spares_watched_job, but with FERRY_TIMEOUT and a long FERRY_GIVE_UP. The pool fails, but the ranks and their memory stay.
# With CONTROL=1 the ranks are unwatched.
# shellcheck source=tests/support/unheard_get.sh
source "$(dirname "$0")/../support/unheard_get.sh"
in_own_namespaces "$@"
export FERRY_TIMEOUT=2s FERRY_GIVE_UP=5min
begin_with_stopped_agents
await_timeouts
kill -CONT "${agents[@]}"
expect_whole_job
