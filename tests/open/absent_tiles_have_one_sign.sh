#!/bin/bash
# The zeros of absent tiles can have another sign than NumPy's, after a product with negative elements or after one rank has
# put zeros there. np.angle then differs by pi, and a quotient in its sign.
# Cause: an array keeps one sign for all its absent tiles. A tile whose zeros need another would have to become present.
# CONTROL=1 has all tiles present.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
find_python numpy
cat >test.py <<'END'
import os
import ferry
import numpy as np

with ferry.session():
    b = -ferry.zeros(4, tile=(2,), present=np.array([True, os.environ["CONTROL"] == "1"]))
    product = np.asarray(b * -np.ones(4))
    b[...] = 0
    print("wrong" if np.signbit(product).any() or np.signbit(np.asarray(b)).any() else "right")
END
timeout -s KILL 60 ferry run --nodes 1 -- "$python" test.py &>log </dev/null || broken "the job failed"
grep -q right log || fail "zeros are negative, where NumPy's are not"
