#!/bin/bash
# Two machines are cut off from each other and from their etcd, while their watched ranks get.
# The errors come in time, and the pool fails, but the ranks and their memory stay.
# With CONTROL=1 the ranks are unwatched.
# shellcheck source=tests/support/unheard_get.sh
source "$(dirname "$0")/../support/unheard_get.sh"
# shellcheck source=tests/support/word_job.sh
source "$support/word_job.sh"
in_own_namespaces "$@"
begin_with_blackout
expect_errors_meanwhile
end_blackout
expect_whole_job
