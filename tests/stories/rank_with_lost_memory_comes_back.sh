#!/bin/bash
# Both holders of a rank's mirrored memory crash, and are started again. The job goes on from its save, and finishes. The second time, one
# holder only stalls until the other is back. With CONTROL=1 the nodes are not started again.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >steps.py <<'PY'
import os, pathlib, time
import ferry

def say(text):
    os.write(1, f"{text}\n".encode())

def load():
    for tries_left in 2, 1, 0:  # The first may only end the pool, or report a lost write.
        try:
            return ferry.load("save")
        except ferry.Lost:
            if not tries_left:
                raise

with ferry.session():
    state = ferry.catch_up()
    if state is None:
        state = {"sums": ferry.zeros(40), "step": 0}
        ferry.save("save", **state)
    while state["step"] < 20:
        try:
            for task in ferry.tasks(40, [state["sums"]], admit=state):
                if state["step"] == 1 and task == 20:
                    pathlib.Path("ready").touch()
                    while not os.path.exists("crashed"):
                        time.sleep(0.02)
                time.sleep(0.02)
                state["sums"].accumulate(task, 1)
            state["step"] += 1
            if state["step"] == 1 and os.path.exists("ready"):
                say("recovered")
        except (ferry.Lost, ferry.NoMemory) as error:
            say(f"step {state['step']}: {error}")
            state = load()
    say(f"sum {state['sums'][...].sum():.0f}")
PY
options=(--nodes 5 --survive --pid-file pids)
((CONTROL)) || options+=(--restart-agents)
for first in 0 2; do
  rm -rf ready crashed save
  timeout 120 ferry run "${options[@]}" -- "$python" steps.py >log 2>&1 </dev/null &
  job=$!
  await 60 "[[ -e ready && -e pids ]]" || broken "the job did not begin"
  mapfile -t agents < <(grep -o '"agent":[0-9]*' pids | cut -d: -f2)
  kill -STOP "${agents[@]:first:2}"
  kill -KILL "${agents[first]}"
  ((first == 0)) || await 5 "grep -q 'rank 2 has joined' log"
  kill -KILL "${agents[first + 1]}"
  touch crashed
  wait "$job"
  grep -q '^step .*FERRY_ERR_LOST' log || broken "no memory was lost"
  (($(grep -c '^sum 800' log) >= 3)) || fail "the job did not finish without the memory of rank $first"
done
