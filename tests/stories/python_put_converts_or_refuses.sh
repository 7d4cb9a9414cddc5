#!/bin/bash
# A put of records must refuse an integer that does not fit its field, and change nothing. An empty list must fit any
# type, and do as indices.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import ferry, numpy as np

def record(integer):
    return [("count", integer), ("inner", [("mass", "f8"), ("pair", integer, 2)])]

with ferry.session():
    view = ferry.alloc(1, record("i4"))[ferry.rank()]
    view.put(np.array([(7, (np.nan, [-8, 9]))], record("i8")))
    for values in (2**40, (0, [0, 0])), (0, (0, [0, -2**40])):
        np.testing.assert_raises(OverflowError, view.put, np.array([values], record("i8")))
    assert view.get()["inner"]["pair"].tolist() == [[-8, 9]]
    pairs = ferry.alloc(3, [("pair", "i1", 2)])[ferry.rank()]
    pairs.put(np.array([(1,), (2,), (3,)], [("one for both", "i8")]))
    assert pairs.get()["pair"].tolist() == [[1, 1], [2, 2], [3, 3]]

    counts = ferry.alloc(3, int)
    counts[0][:0].put([])
    counts[0].accumulate_at([], 1)
    counts.scatter([], [], [])
    ferry.zeros(3, int).accumulate([], [])
    assert counts[0].get_at([]).shape == (0,) and not counts[0].get().any()
END
timeout -s KILL 90 ferry run --nodes 2 -- "$python" test.py >log 2>&1 </dev/null || fail "the job failed"
