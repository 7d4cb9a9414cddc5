#!/bin/bash
# As blackout_spares_watched_job, but with the default timeouts, so that the errors are held. The ranks and their memory stay.
# With CONTROL=1 the ranks are unwatched.
# shellcheck source=tests/support/blackout.sh
source "$(dirname "$0")/../support/blackout.sh"
in_own_namespaces "$@"
unset FERRY_TIMEOUT FERRY_GIVE_UP
begin_with_blackout
await_timeouts
end_blackout
expect_whole_job
