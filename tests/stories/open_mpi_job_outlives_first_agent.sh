#!/bin/bash
# Under Open MPI, the first of three agents is killed. Its standby is then paused for over twice FERRY_EXPEL, which the others
# must wait out. The dead node's word must be served, and the job must end well and leave nothing.
# With CONTROL=1 nothing is killed.
# shellcheck source=tests/support/mpi_word_job.sh
source "$(dirname "$0")/../support/mpi_word_job.sh"
in_own_namespaces "$@"
FERRY_EXPEL=4s start_mpi_job openmpi 0
await 60 "ss -Htnp | grep -c ferry-standby | grep -qx 2" || broken "the standby does not have both tethers"
if ((!CONTROL)); then
  kill_first_agent
  kill -STOP "$standby"
  says 120 0 'is silent and is waited for' || fail "the others have not waited for the standby"
  kill -CONT "$standby"
fi
word_is_whole && word_is_served 2 || fail "the job has not outlived one agent"
mpi_job_ends_well
