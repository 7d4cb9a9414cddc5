#!/bin/bash
# A program chooses tiles of whole rows, which on two ranks are also the default. It saves, and goes on with four ranks.
# The array must come back in those tiles.
# CONTROL=1 begins with three ranks, whose default is another.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import ferry, numpy as np
with ferry.session():
    state = ferry.load("saved", missing_ok=True) or {"a": ferry.array(np.ones((40, 30)), tile=(20, 30))}
    a = state["a"]
    with a.local_tiles(write=True) as tiles:
        for _, rows in tiles:
            rows /= rows.sum(axis=1, keepdims=True)
    ferry.save("saved", a=a)
    if ferry.rank() == 0:
        print(f"tiles of {a.tile}, and a row adds up to {a[0].sum():.3f}")
END
timeout -s KILL 90 ferry run --nodes $((CONTROL == 1 ? 3 : 2)) -- "$python" test.py >first </dev/null || broken "no save"
timeout -s KILL 90 ferry run --nodes 4 -- "$python" test.py >second </dev/null || broken "the second job failed"
cmp -s first second || fail "saved with $(cat first); loaded with $(cat second)"
