#!/bin/bash
# Ranks that pass different types or rows to ferry.alloc or ferry.restore must be refused, or read what was put.
# CONTROL=1 has them agree.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >program.py <<'END'
import os
import ferry, numpy as np

control = os.environ["CONTROL"] == "1"
with ferry.session():
    me = ferry.rank()
    for parts in ([np.array([], int if control else None), np.array([1, 2, 3])],
                  [np.zeros((2, 3 if control else 2)), np.arange(6.0).reshape(2, 3)]):
        try:
            segment = ferry.alloc(parts[me].shape, parts[me].dtype)
        except (ferry.ArgumentError, ValueError):
            assert not control
            continue
        segment[me].put(parts[me])
        ferry.barrier()
        if me == 0 and not np.array_equal(seen := segment[1].get(), parts[1]):
            print("wrong:", seen.tolist(), "in place of", parts[1].tolist())
    ferry.alloc(4).save("save")
    np.testing.assert_raises(ferry.ArgumentError, ferry.restore, "save", dtype=[float, int][me])
    np.testing.assert_raises_regex(ValueError, "not rows", ferry.restore("save", (1, 3)).__getitem__, 0)
END
timeout 60 ferry run --nodes 2 -- "$python" program.py >log 2>&1 || fail "the job failed"
! grep -q wrong log || fail "a rank read other values than were put, with no error"
