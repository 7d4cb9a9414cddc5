#!/bin/bash
# Each rank adds its share to a global array, and one has died before. The program reads the array by sum(), which carries on
# through failures, and makes no call that tells of them. It logs a warning, prints 0.75 for 1, and ends well. With CONTROL=1 nobody dies.
# Cause: nobody knows whether the dead rank would have written. Programs in which it would not are promised their sum.
# A barrier, ferry.allreduce, an entry point, a save or an export would tell.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import os, signal, ferry
with ferry.session():
    a = ferry.zeros(1)
    if ferry.rank() == 3 and os.environ["CONTROL"] == "0":
        os.kill(os.getpid(), signal.SIGKILL)
    a.accumulate(..., 0.25)
    os.write(1, f"answer {a.sum()}\n".encode())
END
timeout -k 5 100 ferry run --nodes 4 --survive -- "$python" test.py &>log </dev/null || exit 0
grep -q '^answer' log || broken "there is no answer"
grep -q '^answer 1.0' log || fail "the job ends well with a wrong answer"
