#!/bin/bash
# One rank is told by its argument to write an array's input, and dies before the first array is made. The others print 0 for 1, and end well.
# With CONTROL=1 nobody dies.
# Cause: ranks compare their arguments only in calls on arrays and pools, and the survivors' are equal. See journal/own-work.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import os, signal, sys, ferry
with ferry.session():
    if sys.argv[1:] == ["1", "0"]:
        os.kill(os.getpid(), signal.SIGKILL)
    a = ferry.zeros(1)
    if sys.argv[1] == "1":
        a[0] = 1
    os.write(1, f"answer {a.sum()}\n".encode())
END
# shellcheck disable=SC2016
timeout -k 5 100 ferry run --nodes 4 --survive -- sh -c 'exec "$@" $((${FERRY_CONNECT%%@*} == 2)) "$CONTROL"' sh "$python" test.py \
  &>log </dev/null || exit 0
grep -q '^answer' log || broken "there is no answer"
grep -q '^answer 1.0' log || fail "the job ends well with a wrong answer"
