#!/bin/bash
# Both agents of a job are paused for a few seconds, far less than FERRY_EXPEL, while its watched ranks get.
# The errors come in time, and the pool fails, but the ranks and their memory stay.
# With CONTROL=1 the ranks are unwatched.
# shellcheck source=tests/support/unheard_get.sh
source "$(dirname "$0")/../support/unheard_get.sh"
in_own_namespaces "$@"
begin_with_stopped_agents
expect_errors_meanwhile
kill -CONT "${agents[@]}"
expect_whole_job
