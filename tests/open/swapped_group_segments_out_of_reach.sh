#!/bin/bash
# Each rank has two segments of a group of its own, and swaps them in each step. One rank is killed. Its newcomer gets neither
# back, though both are whole in mirrored memory, and fails when it uses them.
# Cause: nobody knows how the dead rank would have named them by now, and the wrong order would be a wrong answer.
# With CONTROL=1 they are not swapped.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >swap.py <<'PY'
import os
import time

import ferry

with ferry.session():
    me, state = ferry.rank(), ferry.catch_up()
    pair = state["pair"] if state else [ferry.alloc(1, group=[me]) for _ in range(2)]
    has_heard = bool(state)
    while True:
        try:
            ferry.admit(pair=pair)
        except ferry.RanksFailed:
            has_heard = True
        if has_heard and not ferry.failed_ranks():
            break
        if me == 1:
            os.kill(os.getpid(), 9)
        if os.environ["CONTROL"] == "0":
            pair.reverse()
        time.sleep(0.01)
    print(f"rank {me} reads {pair[0][me][0]}\n", end="", flush=True)
PY
timeout 100 ferry run --nodes 3 --survive -- "$python" swap.py >log 2>&1 </dev/null
grep -q '^rank 0 reads' log || broken "the job failed"
grep -q '^rank 1 reads' log || fail "the newcomer lacks its segments"
