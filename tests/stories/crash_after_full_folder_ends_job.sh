#!/bin/bash
# The folder that has the log of two machines fills up, and there are events to write. Then a fence gives FERRY_OK, and
# the keeper loses power. The other machine reads what was fenced and finishes, though the folder stays full.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
mount -t tmpfs -o size=4m none folder || broken "there is no small disk"
FERRY_EXPEL=8s start_job 2 0 --survive
((CONTROL)) || cat /dev/zero >folder/ballast 2>/dev/null
appends || fail "the log takes no event"
order 1 put 2
says 60 1 'the fence gave FERRY_OK' || broken "nothing was fenced"
power_off 0
order 1 get
says 60 1 'the get gave FERRY_OK and 2' && ends_well 1 || fail "one crash has lost what was fenced"
