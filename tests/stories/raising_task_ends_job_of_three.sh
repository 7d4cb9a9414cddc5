#!/bin/bash
# One task of a Python pool raises an exception that nobody catches. After it has ended two ranks, the third is spared, and can still
# read its arrays. That holds inside a session and without one. With CONTROL=1 the task kills its rank by a signal.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.py <<'END'
import contextlib
import os
import sys
import ferry

if sys.argv[1] == "bare":
    ferry.init()
with ferry.session() if sys.argv[1] == "session" else contextlib.nullcontext():
    precious, total = ferry.zeros(3), ferry.zeros(1)
    try:
        for task in ferry.tasks(20, outputs=[total]):
            if task == 3:
                print("the bad task runs", flush=True)
                if os.environ["CONTROL"] == "1":
                    os.kill(os.getpid(), 9)
            total.accumulate(slice(None), [1.0 / (task - 3)])
    except ferry.TaskError:
        print("a rank is left, and reads", precious.get(slice(None)), flush=True)
END
PYTHON=/usr/bin/python3 find_python numpy
for form in session bare; do
  timeout -s INT -k 5 100 ferry run --nodes 3 --survive -- "$python" test.py "$form" &>log </dev/null
  grep -q '^the bad task runs' log || broken "the task was not run"
  grep -q '^a rank is left' log || fail "$form: one task has ended all three ranks, and the job's memory with them"
done
