#!/bin/bash
# A Python program names `density` at its entry point, replaces it, and makes another array. All ranks are killed. The heirs can
# read neither the old values nor the new. With CONTROL=1 the program keeps the old array.
# Cause: an array that no rank refers to is freed when the next is made.
# Fix: see journal/bugs/python_heir_lacks_replaced_array.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >steps.py <<'END'
import os, signal
import ferry

with ferry.session():
    if state := ferry.catch_up():
        try:
            os.write(1, f"an heir has {state['density'][...]}\n".encode())
        except ferry.Error as error:
            os.write(1, f"an heir has no array: {error!r}\n".encode())
        os._exit(0)
    density = ferry.zeros(4) + 1
    ferry.admit(density=density)
    kept = density if os.environ["CONTROL"] == "1" else None
    density = density + 1
    error = density * -500
    ferry.barrier()
    os.write(1, b"fenced\n")
    os.kill(os.getpid(), signal.SIGKILL)
END
timeout -s INT -k 5 200 ferry run --nodes 2 --survive -- "$python" steps.py &>log </dev/null
grep -q 'an heir has' log || broken "there was no heir"
! grep -q 'no array' log || fail "an heir cannot read what the entry point named"
