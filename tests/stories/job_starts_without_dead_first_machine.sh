#!/bin/bash
# One of a job's first machines dies after the decision to begin, and before its agent has joined. The job must start
# on the others.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
printf '#!/bin/sh\necho held >&2\nexec sleep 600\n' >slow_agent && chmod +x slow_agent
boot_in_turn 4..5 0 1 2
if ((CONTROL)); then
  boot 3 4..5
else
  FERRY_AGENT=$PWD/slow_agent boot 3 4..5
  says held 3 || broken "the machines have not met"
  crash 3
fi
says "a job begins" || fail "there is no job"
finish 0 1 2
