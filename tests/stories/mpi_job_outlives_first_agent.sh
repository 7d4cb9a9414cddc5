#!/bin/bash
# Under MPICH, the agent of the first of three machines is killed, and no rank. A word of the other two must still be served,
# and the job must end well and leave nothing. With CONTROL=1 nothing is killed.
# shellcheck source=tests/support/mpi_word_job.sh
source "$(dirname "$0")/../support/mpi_word_job.sh"
in_own_namespaces "$@"
FERRY_EXPEL=4s start_mpi_job mpich 1
((CONTROL)) || kill_first_agent
sleep 20 # Well over twice FERRY_EXPEL.
word_is_whole && word_is_served 2 || fail "the job has not outlived one agent"
mpi_job_ends_well
