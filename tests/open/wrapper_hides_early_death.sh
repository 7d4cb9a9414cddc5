#!/bin/bash
# Behind a wrapper that forks, a program that is killed before it has loaded libferry counts as the wrapper says. Here that is 0,
# so the job ends well, though its only rank was killed.
# Cause: the launcher first hears of a wrapped program when that loads the library. With CONTROL=1 it has done so.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os
if os.environ["CONTROL"] == "1":
    import ferry
    ferry.init()
os.kill(os.getpid(), 9)
END
! timeout -s KILL 120 ferry run --nodes 1 --survive -- bash -c "$python test.py | cat" &>log </dev/null ||
  fail "the rank was killed, and the status is 0"
