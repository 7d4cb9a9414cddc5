#!/bin/bash
# A job's wrapper builds its program in a shared folder. A machine that comes later finds that very program, and is refused.
# So it is for a module or an environment. CONTROL=1: the program is there before the job.
# Cause: each of the first machines adopts such code for itself (Arrival::adopt_generated_code). They could tell the log.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 3
export SAYS_ENTERED=1
echo 'flock lock cp -u steps built && exec ./built' >run.sh
program=(bash run.sh)
((!CONTROL)) || cp steps built
boot_in_turn 2..3 0 1
says entered 0 && says entered 1 || broken "the job does not start"
boot 2 2..3
says 'another version of\|entered' 2 || broken "no newcomer comes"
grep -q entered log2 || fail "a machine with the job's own program is refused"
