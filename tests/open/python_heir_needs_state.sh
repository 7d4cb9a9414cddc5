#!/bin/bash
# On nearly full nodes, a Python entry point's state outgrows the room. All ranks are then killed. The heirs' catch_up() raises Lost,
# so none can read what was fenced. With CONTROL=1 the state stays small.
# Cause: the arrays are described in the state. See journal/bugs/death_in_admit_leaves_heirs_nothing.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >steps.py <<'END'
import os, signal
import ferry

with ferry.session():
    if state := ferry.catch_up():
        os.write(1, f"an heir has {state['density'][0]}\n".encode())
        os._exit(0)
    density = ferry.zeros(2 << 20)
    density.fill(42)
    ferry.admit(density=density, history=b"")
    ferry.admit(density=density, history=bytes(8 if os.environ["CONTROL"] == "1" else 2 << 20))
    os.write(1, b"fenced\n")
    ferry.barrier()
    os.kill(os.getpid(), signal.SIGKILL)
END
FERRY_MEMORY=17MiB timeout -s INT -k 5 200 ferry run --nodes 2 --survive -- "$python" steps.py &>log </dev/null
grep -q fenced log || broken "nothing was fenced"
grep -q 'an heir has 42' log || fail "no heir could read what was fenced"
