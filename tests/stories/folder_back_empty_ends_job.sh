#!/bin/bash
# The folder that has the log of two healthy machines is away for 3 s, and comes back with an empty disk. The log and
# the meeting's call are put back, so the job goes on, and outlives its keeper afterwards.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
FERRY_EXPEL=8s start_job 2 0 --survive
chmod 0 folder/.ferry-* folder
sleep 3
if ((CONTROL)); then chmod 700 folder/.ferry-*; else rm -r folder/.ferry-*; fi
chmod 700 folder
((CONTROL)) || says 30 '?' 'have been put back' || fail "the log has not been put back"
ls folder/.ferry-*/job-job.*/.call || fail "no machine could rejoin"
power_off 0
order 1 get
says 60 1 'the get gave FERRY_OK and 1' && ends_well 1 || fail "the job has not outlived its keeper"
