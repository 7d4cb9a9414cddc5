#!/bin/bash
# A call of several steps has met a loss that it could not raise, and a sum then leaves its range. finalize() is the last call
# that can tell, and must raise Lost, not Inexact. CONTROL=1 keeps the sum in range.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os
import ferry
from ferry import late_warnings
ferry.init()
sums = ferry.alloc(1, sums="exact", quantum=1.0)
for _ in range(1 if os.environ["CONTROL"] == "1" else 4):
    sums[0].accumulate(2.0**52)
late_warnings.postpone(ferry.Lost("an earlier write"))
try:
    ferry.finalize()
except ferry.Error as error:
    print("raised", type(error).__name__)
END
timeout -s KILL 100 ferry run -- "$python" test.py &>log </dev/null || broken "the job failed"
grep -qx 'raised Lost' log || fail "the loss was covered"
