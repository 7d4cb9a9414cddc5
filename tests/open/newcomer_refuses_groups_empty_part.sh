#!/bin/bash
# A member of a group asks for no elements. Adding a number to its part does nothing, as in NumPy. But on a newcomer
# that raises BoundsError.
# Cause: an entry point has one description for the segments of all groups, so it cannot say who was away at each one's
# allocation. The newcomer takes every empty part for a missing one.
# Fix: let the library tell a missing part from an empty one. CONTROL=1 uses a segment of the whole job.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import contextlib, os, time, ferry
with ferry.session():
    me = ferry.rank()
    group = None if os.environ["CONTROL"] == "1" else [0, 1] if me < 2 else [2]
    state = ferry.catch_up()
    if state is None:
        ferry.admit(**(state := {"uneven": ferry.alloc(me, group=group)}))
        if me == 1:
            os.kill(os.getpid(), 9)
        with contextlib.suppress(ferry.RanksFailed):
            ferry.admit(**state)
    while ferry.is_newcomer() or ferry.failed_ranks():
        time.sleep(0.01)
        ferry.admit(**state)
    if me == 1:
        try:
            state["uneven"][0].accumulate(1.0)
            print("accepted")
        except ferry.BoundsError:
            print("refused")
END
timeout -s KILL 90 ferry run --nodes 3 --survive -- "$python" test.py >log 2>&1 </dev/null
! grep -q '^refused' log || fail "the newcomer refused a part that is empty on purpose"
grep -q '^accepted' log || broken "the newcomer did not finish"
