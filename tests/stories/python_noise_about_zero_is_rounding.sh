#!/bin/bash
# Two ranks' states differ by noise about zero, beside a number that they have rounded differently. That is rounding, and both get rank 0's.
# But however large that number is, it excuses no real difference.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
find_python numpy
cat >test.py <<'END'
import os
import ferry, numpy as np

with ferry.session():
    own, one, outcomes = (5.0, -12.5)[ferry.rank()], 1 + ferry.rank() * 2.0**-52, []
    for values in ([own * 1e-17, one, 1e300], [complex(one, own * 1e-17)], [own * 1e-10, one, 1e300], [own, one * 1e300],
                   [own * 1e-9, 1.7e9 + own]):
        state = np.array(values)
        try:
            ferry.save("save", state=state)
            outcomes.append("saved" if (state == ferry.open_save("save")["state"]).all() else "split")
            ferry.barrier()
        except ferry.ArgumentError:
            outcomes.append("kept" if (state == values).all() else "changed")
    os.write(1, f"{' '.join(outcomes)}\n".encode())
END
timeout -k 5 60 ferry run --nodes 2 -- "$python" test.py &>log </dev/null
(($(grep -c '^saved saved kept kept kept$' log) == 2)) || fail "rounding and real differences are mixed up"
