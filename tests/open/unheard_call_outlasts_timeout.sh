#!/bin/bash
# Both agents of a job are paused while its watched ranks get. The gets time out, but give their errors only after the pause.
# With CONTROL=1 the ranks are unwatched.
# Cause: by default a pool outlives a machine's loss of power, so a rank that can tell nobody of a failed call must not go on.
# journal/last-words.md has the proof. With FERRY_TIMEOUT set, and not FERRY_GIVE_UP, the errors come in time.
# shellcheck source=tests/support/unheard_get.sh
source "$(dirname "$0")/../support/unheard_get.sh"
in_own_namespaces "$@"
unset FERRY_TIMEOUT
begin_with_stopped_agents
await_timeouts
await 10 "grep -q '^the get gave' log" || fail "the gets outlast their timeout"
