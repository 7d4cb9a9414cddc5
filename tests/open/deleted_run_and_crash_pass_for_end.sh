#!/bin/bash
# One of two machines is paused for more than half of FERRY_EXPEL. Meanwhile the other's processes are killed, and the run's files
# are deleted. The sleeper has a copy of everything, but takes the job for ended, and exits. (CONTROL=1: the folder stays.)
# Cause: a missing run and a closed port are also all that is left of a job that has ended without this machine.
# It could wait for its operator, but then so would each machine that sleeps through the end of its job.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
FERRY_EXPEL=6s start_job 2 0 --survive
signal_machine STOP 0
signal_machine KILL 1
((CONTROL)) || rm -r folder/.ferry-*/job-*
sleep 5
signal_machine CONT 0
! says 20 0 'has ended without this machine' || fail "the survivor has thrown the job away"
