#!/bin/bash
# Another ferry-agent is installed while a job runs, and an agent then dies. The launcher must say so, and go on
# without that node.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
printf '#!/bin/sh\nexec ferry-agent\n' >agent && chmod +x agent
FERRY_AGENT=$PWD/agent ferry run --nodes 3 --survive --restart-agents --pid-file pids -- ./steps &>log </dev/null &
launchers[0]=$!
await_started && says "a job begins" || broken "the job does not start"
echo '# another version' >>agent
signal_to KILL agent -1
says 'has been installed\|starting an empty agent' || broken "the agent has not died"
! grep -q "starting an empty agent" log || fail "an agent of another version was started"
finish 0
