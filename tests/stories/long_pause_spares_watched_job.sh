#!/bin/bash
# As pause_spares_watched_job, but without FERRY_TIMEOUT, and for longer than FERRY_EXPEL.
# No timer ends a rank. With CONTROL=1 the ranks are unwatched.
# shellcheck source=tests/support/unheard_get.sh
source "$(dirname "$0")/../support/unheard_get.sh"
in_own_namespaces "$@"
unset FERRY_TIMEOUT
export FERRY_EXPEL=3s
begin_with_stopped_agents
await_timeouts
((CONTROL)) || await 60 "(( \$(grep -c '^ferry: rank 0 .*cannot be told' log) > 1 ))" || fail "rank 0 has not waited"
kill -CONT "${agents[@]}"
expect_whole_job
