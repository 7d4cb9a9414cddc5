#!/bin/bash
# A group has a member that asks for no elements, and one that is dead at the allocation. Newcomers must tell those parts
# apart, though a rank of another group describes the entry point: a number that is added to the first does nothing, as
# in NumPy, and the second raises BoundsError. Nor may two arrays become one because they are one on that rank.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import contextlib, os, time, ferry, numpy as np

def alloc():
    try:
        return ferry.alloc(int(me != 1), group=[1, 2, 3] if me else [0])
    except ferry.RanksFailed as failure:
        return failure.result

def admit():
    with contextlib.suppress(ferry.RanksFailed):
        ferry.admit(**state)

with ferry.session():
    me, state = ferry.rank(), ferry.catch_up()
    if state is None:
        x = np.zeros(2)
        state = {"early": alloc(), "x": x, "y": x.copy() if me else x}
        admit()
        if me == 2:
            os.kill(os.getpid(), 9)
        state["late"] = alloc()
        admit()
    while ferry.is_newcomer() or ferry.failed_ranks():
        time.sleep(0.01)
        admit()
    if me:
        for part in state["early"][1], state["early"][2], state["late"][1], state["late"][3]:
            part.accumulate(1.0)
        for part in state["early"][0], state["late"][0], state["late"][2]:
            np.testing.assert_raises(ferry.BoundsError, part.accumulate, 1.0)
        assert state["x"] is not state["y"]
    os.write(1, b"right\n")
END
timeout -s KILL 90 ferry run --nodes 4 --survive -- "$python" test.py >log 2>&1 </dev/null
[[ $(grep -c '^right' log) == 4 ]] || fail "a rank mistook a part or an array"
