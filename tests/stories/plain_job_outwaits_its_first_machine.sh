#!/bin/bash
# A job without --survive runs on three machines. Machine 0, which keeps its log, loses power. The others end with the
# status 1 and name it, after ten times FERRY_EXPEL. With CONTROL=1 machine 2 loses power instead.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
FERRY_EXPEL=3s start_job 3 0
power_off $((CONTROL ? 2 : 0))
says 70 1 'exits with 1' || fail "machine 1 still waits"
((CONTROL)) || { says 1 1 'kept by machine 0' && says 10 2 'exits with 1'; } || fail "not all have named machine 0 and ended"
