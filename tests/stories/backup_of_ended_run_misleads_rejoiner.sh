#!/bin/bash
# The folder is backed up during a job of a fixed size, which then ends. The backup is copied back while the next job of that
# name runs. A machine of that one crashes, and its --rejoin must lead to the job that runs.
# With CONTROL=1 the backup stays where it is.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 2
export FERRY_EXPEL=6s SAYS_ENTERED=1
for m in 0 1; do boot $m 2 --machine $m; done
says entered 1 || broken "the first job did not start"
cp -a folder backup 2>/dev/null # Drafts come and go.
finish 0 1
rm log* stop
for m in 0 1; do boot $m 2 --machine $m; done
says entered 1 || broken "the second job did not start"
((CONTROL)) || cp -a backup/. folder
crash 1
says "without rank 1" 0 || broken "the machine was not missed"
boot 1 2 --machine 1 --rejoin
says 'has joined' 1 || fail "the rejoiner has gone to the job that has ended"
finish 0 1
