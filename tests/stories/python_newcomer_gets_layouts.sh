#!/bin/bash
# An entry point's state has an array in Fortran order, and a view of it that runs backwards and has gaps. A newcomer
# must compute the same bits from them as the others do, or their next collective is refused.
# CONTROL=1 has the array in C order.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os, time, ferry, numpy as np
H = np.random.default_rng(0).random((60, 60)); H += H.T
e, C = np.linalg.eigh(H)
C = C[:, np.argsort(-e)]  # Sorting the orbitals gives Fortran order.
if os.environ["CONTROL"] == "1":
    C = np.ascontiguousarray(C)
with ferry.session(carry_on=True):
    state = ferry.catch_up()
    is_first = state is None
    state = state or dict(h=ferry.array(H), C=C, V=C[:40, ::-1], step=0)
    h, C, V = state["h"], state["C"], state["V"]
    for step in range(state["step"], 200):
        while True:
            try:
                ferry.admit(h=h, C=C, V=V, step=step)
                break
            except ferry.RanksFailed:
                pass
        if is_first and (ferry.rank(), step) == (1, 1):
            os.kill(os.getpid(), 9)
        is_back = step > 1 and not ferry.failed_ranks()
        populations = (C[:, :40] ** 2).sum(axis=1) + V[:, 0] @ V + V.sum()
        answer = (h @ populations).sum()
        if is_back:
            print("FINISHED", answer, flush=True)
            break
        time.sleep(0.2)
END
timeout -s KILL 80 ferry run --nodes 3 --survive -- "$python" test.py >log 2>&1 </dev/null
grep -q 'rank 1 has joined' log || { cat log; echo "the rank never came back"; exit 2; }
grep -q FINISHED log && { echo "right: the job finished with its newcomer"; exit 0; }
grep -q 'the ranks made different' log || { cat log; echo "it ended for another reason"; exit 2; }
echo "once the newcomer had joined, all ranks got 'the ranks made different calls': $(tail -n 1 log)"; exit 1
