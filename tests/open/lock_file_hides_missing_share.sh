#!/bin/bash
# Whichever rank first makes a folder is to write an array's input, and dies before it has. The others read the array by sum(), print 0 for 1,
# and end well. With CONTROL=1 nobody dies.
# Cause: no rank has asked who it is, or has written, so the survivors have made the very calls of a program that needs no recovery code.
# A barrier, ferry.allreduce, an entry point, a save or an export would tell. See journal/own-work.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import contextlib, os, signal, ferry
with ferry.session():
    a = ferry.zeros(1)
    with contextlib.suppress(FileExistsError):
        os.mkdir("lock")
        if os.environ["CONTROL"] == "0":
            os.kill(os.getpid(), signal.SIGKILL)
        a[0] = 1
    os.write(1, f"answer {a.sum()}\n".encode())
END
timeout -k 5 100 ferry run --nodes 4 --survive -- "$python" test.py &>log </dev/null || exit 0
grep -q '^answer' log || broken "there is no answer"
grep -q '^answer 1.0' log || fail "the job ends well with a wrong answer"
