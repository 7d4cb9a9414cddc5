#!/bin/bash
# Under MPICH the first agent is killed, and its standby takes over. Then the other two machines are paused for longer than
# FERRY_EXPEL. The standby leaves, and the job ends with all its memory. (CONTROL=1: the first agent lives.)
# Cause: the standby cannot tell that from the end of the job. It could stay for as long as mpirun does.
# shellcheck source=tests/support/mpi_word_job.sh
source "$(dirname "$0")/../support/mpi_word_job.sh"
in_own_namespaces "$@"
FERRY_EXPEL=4s start_mpi_job mpich 1
((CONTROL)) || kill_first_agent
word_is_whole || broken "the job has not outlived one agent"
for m in 1 2; do signal_machine STOP $m; done
sleep 9
for m in 1 2; do signal_machine CONT $m; done
! says 20 0 'the job ends' || fail "a pause has ended the job"
