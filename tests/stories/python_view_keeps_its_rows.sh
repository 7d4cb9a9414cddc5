#!/bin/bash
# NumPy's shuffle of a remote view must keep every row, or raise. reversed() must give the values that elements had.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import contextlib, ferry, numpy as np
with ferry.session():
    model, view = np.arange(12).reshape(6, 2), ferry.alloc((6, 2), int)[ferry.rank()]
    for chance in np.random.RandomState(1), np.random.default_rng(1):
        view.put(model)
        with contextlib.suppress(TypeError):
            chance.shuffle(view)
        assert sorted(view.get().tolist()) == model.tolist(), "rows were lost"
    view.put(model)
    for array in model, view:
        array[0] = array[1]
        for position, value in enumerate(list(reversed(array[:, 0]))):
            array[position, 0] = int(value)
    np.testing.assert_array_equal(view.get(), model)
END
timeout -s KILL 90 ferry run --nodes 2 -- "$python" test.py >log 2>&1 </dev/null || fail "the job failed"
