#!/bin/bash
# Two ranks' states differ wholly in one number, beside one that is far larger. That is no rounding, so the save must be refused, and each
# rank must keep its own. Where each number agrees in half of its digits, both get rank 0's.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import os
import ferry, numpy as np

with ferry.session():
    own, outcomes = (5.0, -12.5)[ferry.rank()], []
    for values in [own, 1e300], [own, 1.7e9], [own * 1e-20, 1], [complex(1e300, own)], [1e-20 + own * 1e-35, 1e300]:
        best = np.array(values)
        try:
            ferry.save("save", best=best)
            outcomes.append("saved" if (best == ferry.open_save("save")["best"]).all() else "split")
            ferry.barrier()
        except ferry.ArgumentError:
            outcomes.append("kept" if (best == values).all() else "changed")
    os.write(1, f"{' '.join(outcomes)}\n".encode())
END
timeout -k 5 60 ferry run --nodes 2 -- "$python" test.py &>log </dev/null
(($(grep -c '^kept kept kept kept saved$' log) == 2)) || fail "states that differ have passed for one"
