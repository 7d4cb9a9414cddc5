# shellcheck shell=bash
# Scenes in which the watched ranks of both nodes get while nobody can be told that this has failed. The program is unheard_get.c.
source "$(dirname "${BASH_SOURCE[0]}")/scene.sh"

# Under some settings a task keeps trying, so the gets are made without one.
export FERRY_TIMEOUT=2s FERRY_EXPEL=10min

await_tasks() { await 100 "(( \$(grep -c '^ready' log) == 2 ))" || broken "the job has not begun"; }

begin_with_stopped_agents() {
  compile unheard_get
  timeout -s KILL 200 ferry run --nodes 2 --survive -- ./unheard_get &>log </dev/null &
  await_tasks
  mapfile -t agents < <(sed -n 's/^ready beside agent //p' log)
  kill -STOP "${agents[@]}"
  for agent in "${agents[@]}"; do
    await 60 "! grep -h ^State /proc/$agent/task/*/status | grep -qv stopped" || broken "an agent runs on"
  done
  touch paused
}

expect_errors_meanwhile() {
  await 60 "(( \$(grep -c '^the get gave FERRY_ERR_UNREACHABLE' log) == 2 ))" || fail "the gets outlast their timeout"
}

# Until both gets have timed out, and each rank has either been given its error or failed to tell of it.
await_timeouts() {
  local unheard="\$(grep -o '^ferry: rank . .*cannot be told' log | cut -d ' ' -f 3 | sort -u | wc -l)"
  await 60 "(( \$(grep -c '^the get gave' log) + $unheard >= 2 ))" || broken "the gets have not timed out"
}

expect_whole_job() {
  touch resumed
  wait
  (($(grep -c '^a rank has outlived.* and 42$' log) == 2)) || fail "the pause has ended the job"
  ((CONTROL || $(grep -c 'with FERRY_ERR_TASK' log) == 2)) || fail "the pool has not heard of the failed gets"
}
