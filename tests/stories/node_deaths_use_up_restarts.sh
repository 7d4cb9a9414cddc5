#!/bin/bash
# The agent of one node is killed five times. Its rank has never crashed, so it comes back every time.
# With CONTROL=1 the agent is killed twice.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile steps
ferry run --nodes 3 --survive --restart-agents -- ./steps >log 2>&1 </dev/null &
await 60 "grep -q 'a job begins' log" || broken "the job did not begin"
for ((death = 1; death <= (CONTROL ? 2 : 5); ++death)); do
  kill -KILL "$(pgrep -P $! -nx ferry-agent)" || broken "there is no agent"
  await 60 "grep -q 'given up' log || ((\$(grep -c 'rank 2 has joined' log) == $death))" || broken "the rank is not back"
  ! grep -q 'given up' log || fail "the rank was given up"
done
touch stop
wait $! || fail "the job has ended with $?"
