#!/bin/bash
# Both agents of a job are paused while its watched ranks get. The gets time out, but give their errors only after the pause.
# With CONTROL=1 the ranks are unwatched.
# Cause: a rank that can tell nobody of a failed call must not go on. See journal/bugs/pool_ends_well_with_wrong_shared_value.md.
# shellcheck source=tests/support/unheard_get.sh
source "$(dirname "$0")/../support/unheard_get.sh"
in_own_namespaces "$@"
begin_with_stopped_agents
await_timeouts
await 10 "grep -q '^the get gave' log" || fail "the gets outlast their timeout"
