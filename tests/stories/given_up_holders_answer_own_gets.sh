#!/bin/bash
# Both holders of a word are cut off together, and given up with `ferry drain --gone`. For the job the word is lost. So the
# holders' own ranks get it neither by a get nor by an atomic, and learn of their expulsion once the cut has healed.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=8s start_job 3 2 --survive --ranks-per-node 2
ip link set port0 nomaster
give_up 1 2 || broken "the word is not lost"
for each in '2 get' '3 add' '4 get' '5 add'; do
  # shellcheck disable=SC2086  # A rank and a word.
  insist $each
done
! says 3 '[12]' 'the (get|add) gave FERRY_OK' || fail "a rank has read memory that is lost"
ip link set port0 master hub
await 60 "cat log1 log2 | grep -Ec 'the (get|add) gave FERRY_ERR_' | grep -qx 4" || fail "not all calls have failed"
