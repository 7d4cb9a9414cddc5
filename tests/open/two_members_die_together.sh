#!/bin/bash
# Of four machines, three run the job's etcd. Two of those lose power at the same moment. A word whose mirror survives is
# never served again, and the job never ends. With CONTROL=1 only one loses power.
# Cause: etcd has no majority, and the survivors cannot tell that from a cut behind which the two go on without the folder.
# A log that is in the folder from the start would outlive this, but not the crash of a machine that serves the folder.
# Collectives give up after FERRY_GIVE_UP, but the last member's launcher stays until it is ended. Together means before
# the first death's repairs have ended, or while fences give FERRY_ERR_UNPROTECTED because the folder does not take the
# log. An emptied /dev/shm counts as a death. A job of five machines outlives any two members. Members whose machines
# live are started again, but not while the ranks take every thread that a control group's pids.max frees.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
type etcd >/dev/null || exit 77
machines 4
FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=4s start_job 4 0 --survive
((CONTROL)) || ip link set port2 nomaster
power_off 0
((CONTROL)) || power_off 2
order 1 get
says 40 1 'the get gave FERRY_OK and 1' || fail "the job waits, though the word has a whole copy"
