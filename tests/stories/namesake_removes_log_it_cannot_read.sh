#!/bin/bash
# A job goes on on machine 1 after machine 0 has crashed. Machine 0 begins a job of the same name with another machine, and
# cannot read the first one's batches, as if they were of the last release. It must leave that job's files alone.
# With CONTROL=1 it can read them.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 3
export FERRY_EXPEL=6s
for m in 0 1; do boot $m 2 --machine $m; done
says "a job begins" 0 || broken "the first job did not start"
first=(folder/.ferry-*/job-*)
crash 0
says "without rank 0" 1 || broken "the machine was not missed"
kill -STOP "${launchers[1]}" # It would mend them.
((CONTROL)) || find "${first[0]}" -name '.log-*' -type f -exec truncate -s +8 {} +
rm log0
boot 0 2 --machine 0
boot 2 2 --machine 1
says "a job begins" 0 || broken "the second job did not start"
[[ -e ${first[0]}/.call ]] || fail "the living job's files are gone"
