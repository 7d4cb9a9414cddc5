#!/bin/bash
# A Python program names `density` at its entry point, replaces it by a new array, and computes `error`. All ranks are
# killed. The heirs must get the old values or an error, and not the values of `error`. With CONTROL=1 the old array is kept.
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
timeout -s INT -k 5 50 ferry run --nodes 2 --survive -- "$python" steps.py &>log </dev/null
grep -q fenced log || broken "nothing was fenced"
grep -q 'an heir has' log || broken "there was no heir"
! grep 'an heir has' log | grep -qvF -e '[1. 1. 1. 1.]' -e 'no array' || fail "an heir was given another array's values"
