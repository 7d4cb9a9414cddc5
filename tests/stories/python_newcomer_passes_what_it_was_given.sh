#!/bin/bash
# An entry point names two arrays with the same tiles, which are the default for one and were chosen for the other. A newcomer that
# passes what catch_up() gave it must be let in, and must find their names.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import contextlib, os, signal, time
import ferry

def enter():
    with contextlib.suppress(ferry.RanksFailed):
        ferry.admit(**state)

with ferry.session():
    if not (state := ferry.catch_up()):
        a = ferry.zeros(12, name="a")
        state = {"a": a, "b": ferry.zeros(12, tile=a.tile)}
        enter()
        if ferry.rank() == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        enter()
    while ferry.is_newcomer() or ferry.failed_ranks():
        time.sleep(0.01)
        enter()
    enter()
    os.write(1, f"finished {(state['a'] + state['b'] + 1).sum()} {state['a'].name}\n".encode())
END
FERRY_INPUTS=none timeout -k 5 60 ferry run --nodes 3 --survive -- "$python" test.py &>log </dev/null
(($(grep -c 'finished 12.0 a' log) == 3)) || fail "the newcomer was not let in"
