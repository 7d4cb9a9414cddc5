#!/bin/bash
# As blackout_spares_watched_job, but with FERRY_GIVE_UP too, so that the errors are held. The ranks and their memory stay.
# With CONTROL=1 the ranks are unwatched.
# shellcheck source=tests/support/blackout.sh
source "$(dirname "$0")/../support/blackout.sh"
in_own_namespaces "$@"
export FERRY_TIMEOUT=2s FERRY_GIVE_UP=5min
begin_with_blackout
await_timeouts
end_blackout
expect_whole_job
