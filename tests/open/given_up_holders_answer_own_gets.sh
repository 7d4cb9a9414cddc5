#!/bin/bash
# Both holders of a word are cut off together, and given up with `ferry drain --gone`. For the job the word is lost, but
# their own ranks go on reading it. (CONTROL=1: the cut heals first.)
# Cause: a get needs only the lease of the other holder. To make it wait as a fence does would stop all gets of healthy
# memory, once the log and any one node have been silent for FERRY_EXPEL.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=6s start_job 3 1 --survive
ip link set port0 nomaster
give_up 1 2 || broken "the word is not lost"
((!CONTROL)) || { ip link set port0 master hub && says 60 1 'expelled'; } || broken "the cut has not healed"
order 1 get
! says 10 1 'the get gave FERRY_OK' || fail "a rank has read memory that is lost"
