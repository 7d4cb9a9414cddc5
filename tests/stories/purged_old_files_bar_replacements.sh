#!/bin/bash
# A job keeps its log in its folder. A purge by age deletes the files from the job's start, and leaves the newer ones.
# The launchers put them back. So when the keeper's machine is lost, another can read the whole log and take its place.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
for etcd in $(type -ap etcd); do mount --bind /dev/null "$etcd"; done
machines 5
compile steps
export FERRY_EXPEL=15s
boot_in_turn 3..4 0 1 2
says 'a job begins' || broken "the job did not start"
repaired 0
find folder -type f >old
boot 3 3..4
says 'has joined the job' 3 || broken "the fourth machine did not join"
repaired 0
((CONTROL)) || { xargs rm -f <old && says 'been put back'; } || fail "the old files stay lost"
crash 0
says "going on without rank" 1 || broken "the loss was not noticed"
boot 4 3..4
await 90 "grep -q 'has joined the job' log4 || [[ ! -e /proc/${launchers[4]}/cwd ]]"
grep -q 'has joined the job' log4 || fail "no machine can join the job any more"
finish 1 2 3 4
