#!/bin/bash
# Two machines are cut off from each other and from their etcd, while their watched ranks get.
# The errors come in time, and the pool fails, but the ranks and their memory stay.
# With CONTROL=1 the ranks are unwatched.
# shellcheck source=tests/support/blackout.sh
source "$(dirname "$0")/../support/blackout.sh"
in_own_namespaces "$@"
begin_with_blackout
expect_errors_meanwhile
end_blackout
expect_whole_job
