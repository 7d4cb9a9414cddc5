#!/bin/bash
# On nearly full nodes, a Python entry point's state outgrows the room. All ranks are then killed. The heirs' catch_up() raises Lost,
# with the arrays and segments but no other value, and they can read what was fenced. With CONTROL=1 the state stays small.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >steps.py <<'END'
import os, signal
import ferry

with ferry.session():
    try:
        state, outcome = ferry.catch_up(), "whole"
    except ferry.Lost as lost:
        state, outcome = lost.result, "lost"
    if state:
        found = state["density"][0], state["more"][1]["a\tb"][2], state["more"][2][1][3].get()
        os.write(1, f"an heir has {' '.join(map(str, found))}, {outcome}, in {' '.join(state)}.\n".encode())
        os._exit(0)
    density, small, words = ferry.zeros(2 << 20), ferry.zeros(4, "int32"), ferry.alloc(4, "int64")
    density.fill(42)
    small.fill(7)
    words[1][3] = 9
    ferry.admit(density=density, history=b"")
    history = [bytes(8 if os.environ["CONTROL"] == "1" else 2 << 20)]
    ferry.admit(history=history, density=density, step="\t", more=[history, {"a\tb": small}, words])
    os.write(1, b"fenced\n")
    ferry.barrier()
    os.kill(os.getpid(), signal.SIGKILL)
END
FERRY_MEMORY=17MiB timeout -s INT -k 5 200 ferry run --nodes 2 --survive -- "$python" steps.py &>log </dev/null
grep -q fenced log || broken "nothing was fenced"
if ((CONTROL)); then rest='whole, in history density step more'; else rest='lost, in density more'; fi
grep -qF "an heir has 42.0 7 9, $rest." log || fail "no heir could read what was fenced"
